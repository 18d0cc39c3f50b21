# Rollout1: A tablet's repeat of a save that 2.0 made may throw `OutcomeUnknown`

2027-01-09. Fixed. Found by an independent tester, a model. Only the changelog has changed.

**How it showed.** After a page was upgraded, the same author repeated a keyed save that had been sent and replaced. It threw `OutcomeUnknown`, and wrote nothing. The changelog had no step for that.

**Cause.** Release 2.0 stored no author with a key, so nothing shows whether it is a repeat or another person's save.

**Fix.** The changelog has the step.

**Not chosen.** To give such keys the page's present author would swallow that person's own save, which is [User4](bug-user4-anothers-key-on-a-tablet.md).

**Test.** `TestATabletOpensTheStoreOfRelease2` shows the refusal, and the first answer where the author is still known.

**Cost.** A page must handle that error, as the changelog says.
