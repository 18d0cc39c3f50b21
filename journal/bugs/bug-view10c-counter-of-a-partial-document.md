# View10c: A partial read shows a counter without its base

2027-01-09. Fixed. Found by the model that fixed [View10](bug-view10-query-of-a-partial-document.md), as a case that its fix leaves.

**How it showed.** In a test. Concurrent patches took a document past 32 MiB. One member had set a counter to 100, and another had added 1. The read said `partial`, and showed 1 (D29).

**Cause.** The running sums are in the record's header, which is always read. The number that was set is in a patch, which may be left out.

**Fix.** A partial read looks through the other patches for the number of each counter that has none. Its context still covers only the patches that were merged.

**Not chosen.** Hiding the counter would also have to take its sums out of the context, and would hide every counter that was never set.

**Test.** `TestAPartialReadShowsACountersExactTotal` and `TestAPartialDocumentHasTheConflictsAndCountsOfTheWholeOne`.

**Cost.** One more pass over such a record for each read.
