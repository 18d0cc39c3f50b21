# View10c: A partial read shows a counter without its base

2027-01-09. Open. Found by the model that fixed [View10](bug-view10-query-of-a-partial-document.md), as a case that its fix leaves.

**How it showed.** In a test. Concurrent patches took a document past 32 MiB. One member had set a counter to 100, and another had added 1. The read said `partial`, and showed 1 (D29).

**Cause.** The running sums are in the record's header, which is always read. The number that was set is in a patch, which may be left out.

**To avoid it.** Do not trust a counter in a read that says `partial`: remove the large fields, and read again.

**Test.** `TestAPartialReadShowsACountersExactTotalOrNone` is expected to fail.
