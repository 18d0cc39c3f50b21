# Guide1: Deleted documents that had counters are never trimmed

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the guides.

**How it showed.** After 300,000 work orders with one increment each were deleted, the store kept about 90 bytes for each, while `tombstones` said 0.

**Cause.** A record keeps its running sums and their offsets for good, since an old disk may bring a later sum.

**Fix.** Release 3.0 only counted those records, in `deleted_counters`. From level 4 [the spent sums of origins that have ended are dropped](../drop-spent-sums.md). [The others stay](bug-guide1b-counters-of-crashed-starts.md).

**Test.** This bug's scene in `TestEachFixedBugStaysFixed`, and `TestADeletedDocumentThatIsKeptForItsSumsIsCounted` for the count.

**Cost.** [A slow walk](../a-census-at-a-fixed-rate.md) over the documents, while the status is being asked for.

**Why the sums are not simply dropped.** An expired member may return with a sum whose offset has gone, and the deleted count is back. Or a backup brings a later sum, and replicas differ by when they compacted. [A model](../keep-spent-sums.md) and an argument show that no rule is exact for an origin that crashed. One is for an origin that stopped cleanly.

**A twin, also not cured.** An edge's `foldChanges` trims no ban, so one stays until the edge next compares its records.
