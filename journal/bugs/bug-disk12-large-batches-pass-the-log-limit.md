# Disk12: Large batches took the log past its limit

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** With batches of 4 MB, a log of 64 MiB took 88.

**Cause.** A roll never gave back the blocks that the sealed file had not used.

**Fix.** As for [Stress3](bug-stress3-edge-keeps-room-for-each-start.md). It now takes 54 MiB.

**Test.** `TestOnlyTheLastSegmentsHoldUnusedBlocks`.

**Cost.** None.
