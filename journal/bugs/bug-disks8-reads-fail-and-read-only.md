# Disks8: a disk that both fails its reads and turns read-only

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A file system often turns read-only because its disk has failed for a moment. If the reads failed first, the replica was closed and could never be opened again, so its writes stayed until somebody restarted it.
If the write failed first, a retired origin that could not be read passed for lost edits, and the member took its disk for an old one.

**Cause.** Only a start noticed a read-only disk. A link judged a failed lookup by the replica's failure, which is only ever the first.

**Fix.** A replica that cannot be opened again for writing is opened read-only. The lookup returns its own error.

**Tests.** `TestAcknowledgedWritesLeaveADiskThatFailsItsReadsAndThenTurnsReadOnly`, `TestARetiredOriginThatCannotBeReadIsNotTakenForLostEdits`. **Cost:** none.
