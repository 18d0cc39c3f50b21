# Works2: A member that had once accepted stale data ranked as an old disk for good

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Rescue3b's fix](bug-rescue3b-accepted-old-disk-outranks.md), which had made it worse.

**How it showed.** York had long been level with all. A backup of 1.x with a tied generation stopped it, even with the lower digest (D34, B13).

**Cause.** The rank read a flag that has another job, and is never cleared.

**Fix and cost.** Those of [Works1](bug-works1-an-excused-backup-outranks-its-cluster.md).

**Test.** `TestAnAcceptedDiskThatHasSinceHeardFromAllWinsATie`.
