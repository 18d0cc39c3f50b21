# S5: a member cannot start on a full disk

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** On a full XFS every start exited. On any full disk, a start that found its two manifests unequal waited for ever. An empty member exited if its disk filled during its first start.

**Cause.** A start made two empty log files, which XFS cannot when it is full, and wrote the manifests through the volume, which waits for room.

**Fix.** If there is no room, a log's next file is made by its first write, and the manifests are left to the next flush. The log keeps its last file until then. A start that must write, as the first must, is tried again each second until there is room.

**Tests.** `TestAStartOnAFullDiskNeedsToWriteNothing`, `TestAFirstStartOnAFullDiskWaitsForRoom`. **Cost:** none.
