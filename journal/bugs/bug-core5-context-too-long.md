# Core5: A write returned a context that no request could carry

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of records and contexts.

**How it showed.** One patch incremented 4,000 counters with long names. Its answer's context had 1.3 MB, and using that got a bare 431.

**Cause.** Only a read's counts were bounded.

**Fix.** An answer's are too, at members and edges. The paths of the others go into the summary's filter ([Core6](bug-core6-summary-refuses-all.md)), so only a write over one of those gets 428.

**Test.** `TestTheContextOfAnAnswerFitsInARequest`.

**Cost.** That refusal, which a read ends.
