# Stranded8: a member does not start on a disk whose writes get I/O errors

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A real member whose syncs failed with EIO exited at every start, and its unsent edits stayed on the disk.

**Cause.** Only EROFS was taken for a disk that takes no writes.

**Fix.** After an I/O error that is no failing read, the member tries one more small write. If that fails too, it goes on as on a read-only disk, in a shadow if need be. After an error that passes it still exits, and the next start works.

**Tests.** `TestAcknowledgedWritesLeaveADiskThatBeginsToFailItsWritesDuringAStart`, `TestAcknowledgedWritesLeaveADiskThatFailsItsWritesWhoseLogIsDamagedElsewhere` and `TestAcknowledgedWritesLeaveADiskThatTakesNoMore`.

**Cost.** A member that starts during a spell of write errors must be restarted after it, as one that was running must.
