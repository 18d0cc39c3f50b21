# Counters2: A busy document of 20,000 patches could never be set or deleted

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Every write that replaced anything got 428 and was told to read again, for as long as anyone else kept changing the document. One counter that 600 depots change gets there after 34 rounds of restarts.

**Cause.** [D1's fix](bug-d1-context-cut-short.md). A context with no room for its dots was one digest of the whole record, which any increment changed. Just short of that size the dots left no room for any amount.

**Fix.** Nearly all of those patches are of runs that have ended, and do not change. So a context names the ones that may, with their amounts: each member's latest run first, and then the latest. It has a digest of the rest, with the time of each member's last.
A write picks those out of the record again by their times, and goes on only if the digest matches. So a wrong clock or a late edit costs another read, and never a wrong total.

**Tests.** `TestAContextWithNoRoomForItsDotsServesWhileOthersGoOnWriting` and `TestAContextWithNoRoomForItsDotsIsRefusedWhereThoseHaveChanged`. They replace one that demanded the refusal after any increment.

**Cost.** Such a context has 512 KiB, where it had some tens of bytes. From 15,000 to 20,000 patches, a concurrent set of an old field or counter now makes a write read again.

**What it leaves.** A sum that goes on although the context had no room for its amount is part of [D10](bug-d10-too-many-sums.md).
