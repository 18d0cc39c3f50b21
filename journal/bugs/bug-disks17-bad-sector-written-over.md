# Disks17: A sector of the log that failed only during a start was written over

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Four writes were acknowledged, and the power was cut. During the next start one sector of the log began to fail, and afterwards it recovered. One write never reached a peer.

**Cause.** A twin of [Disks14](bug-disks14-failed-read-written-back.md). A sector that fails while the rest of the disk works is no read error: ones stand in for it. If it began to fail after the log had been surveyed, the start wrote those ones over it.

**Fix.** A start writes around the sectors that it could not read.

**Test.** `TestASectorOfTheLogThatFailsOnlyDuringAStartIsNotWrittenOver`. **Cost:** none.
