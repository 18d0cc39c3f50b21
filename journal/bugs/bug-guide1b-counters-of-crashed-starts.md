# Guide1b: A deleted counter stays if an edge changed it, or a start that crashed

2027-01-10. Open. It is what the fix of [Guide1](bug-guide1-deleted-counters.md) leaves.

**Cause.** A spent sum is dropped only once its origin has ended with an edit. After a crash a backup may hold a later sum, and [no rule is exact](../keep-spent-sums.md). An edge's stream has no such end, and neither have most starts of release 3.0 and earlier.

**Test.** `TestADeletedCounterGoesThoughItsOriginCrashed`.
