# Disks7: a failed disk opens no link while one of its origins is being retired

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member was cut off soon after it had retired some origins, and its disk then turned read-only. Every link ended with `the disk has failed`, so its writes never left, as in [S11](bug-s11-disk-that-takes-no-writes.md).

**Cause.** When a peer has retired an own origin, or holds more of one, a meeting asks whether the process was resumed. That took the write lock, which a failed replica never grants.

**Fix.** A failed replica makes no edit, so it answers without the lock.

**Test.** `TestAcknowledgedWritesLeaveAFailedDiskWhileItsOriginsAreBeingRetired`. **Cost:** none.
