# Store4: A full edge dropped its outbox, and refused every key for good

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fixes made after release 2.0.

**How it showed.** On a disk of 100 MB, with 39 MB of its own photos and 14 MB of others to fetch, every read and write got 503. Release 2.0 stayed full, but answered reads.

**Cause.** The fix of [Edge4](bug-edge4-full-edge-cannot-compare.md) released writes whose records were not in the view, and refused records until a comparison had brought them back. Nothing showed that it would fit, or that the link would last.

**Fix.** That part is undone, with the field of the hello that served it. A write leaves the outbox only once the view has its record.

**What failed.** The undoing alone brought back Edge4 even for one key: a replay of replaced values took the reserve. Comparing once it had done so was too late. Now a replay gets none of the reserve while the outbox fills the disk, and the edge compares instead.

**Not tried.** An estimate of the room would not help an edge that is cut off meanwhile. Copying the writes into the view would put versions there that no parent sent.

**Test.** `TestAFullEdgeShowsItsOwnWritesUntilItHasRoomForTheirRecords`.

**Cost.** [Edge4b](bug-edge4b-full-edge-with-many-keys.md) is open. An edge that its outbox has filled follows its parent by comparisons, and so lags more.
