# Trust3: A refilled disk answered without a write that changed hands while it waited

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

A refilled disk had covered every member but one, which held its last write. That one passed the write to another, and was then removed or lost its own disk. The other's earlier report still counted,
so the disk answered with the value that it had overwritten. This is a twin of [P13](bug-p13-refill-without-its-write.md).

When a member that has not been covered is removed, begins to wait, or reports fewer edits, every member must now report afresh. `TestARefilledDiskWaitsForAWriteThatChangesHandsMeanwhile` shows it.
It costs two more reports from each, which is two minutes among 600.
