# Disks14: A read that failed during a start wiped acknowledged writes from the log

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Four writes were acknowledged, and the power was cut. The next start failed on a read error that soon passed. The one after was ready, with one record and no sign of damage.

**Cause.** A start writes again the end of the log that is not known to have been synced. It read those bytes without asking whether the read had failed, and so wrote zeros over them, which then looked like a torn tail.
It takes a last sync of several blocks that are not all in one read of 128 KiB.

**Fix.** Nothing is written after a failed read.

**Test.** `TestReadsThatBeginToFailDuringAStartCostTheLogNothing`. **Cost:** none.
