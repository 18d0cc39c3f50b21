# Disks11: a member cannot start on a read-only disk whose log is damaged

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A start found the log, or both manifests, damaged on a read-only file system, and exited. The edits that could still be read stayed there.

**Cause.** A damaged log is set aside, and its edits are recovered into a new one. Both need writes.

**Fix.** The member does just that in a [shadow](../two-copies-of-own-edits.md#a-disk-that-takes-no-writes): its folder, with every change kept in memory. It then opens the shadow's replica read-only, and sends from it.
To the other members that is a disk which may at any moment go back to an older image, so it claims nothing in its reports, and says that it is waiting.
A way to send from a damaged log without a replica would have been a second protocol, and would not have ended [Disks19](bug-disks19-read-only-and-forked.md).

**Tests.** `TestAcknowledgedWritesLeaveAReadOnlyDiskWhoseLogIsDamagedElsewhere`, `TestEveryReadableWriteLeavesADamagedDiskThatTakesNoMore`, `TestMoreWritesLeaveAReadOnlyDiskThanItsMemberHasMemory` and `TestAMemberInAShadowVouchesForNothing`.

**Cost.** A shadow takes [half of `--memory`](bug-stranded11-memory-of-a-shadow.md) for its files, and as much again to read its log. Each one makes its copies anew, so each start adds an entry to every clock for each stretch of them.
