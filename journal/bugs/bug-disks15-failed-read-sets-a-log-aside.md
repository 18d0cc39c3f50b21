# Disks15: A read that failed during a start had a sound log set aside

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** In a run of seed 57 of `TestSchedulesOfFalteringDisks`, a member took its disk for an old one and stopped answering, though it had lost nothing.

**Cause.** The last file of the log could not be read for the moment, and the witness could. The entries that the witness named were taken for lost, and that was reported beside the read error.

**Fix.** Only the read error is reported, so the start is tried again.

**Test.** `TestReadsThatBeginToFailDuringAStartCostTheLogNothing`. **Cost:** none.
