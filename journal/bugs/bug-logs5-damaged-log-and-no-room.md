# Logs5: A member cannot start with a damaged log and no room at all

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A start found its log damaged, on a disk with 200 bytes free or less and no ballast, and exited with "no space left".

**Cause.** The decision to set the log aside must be on the disk before anything is moved, and the new log needs room too.

**Fix.** It sends from a shadow, as in [Disks11](bug-disks11-read-only-and-damaged.md), and says `disk_full`. Once there is room it goes back to its disk by itself, and sets the log aside there.

**Tests.** `TestAcknowledgedWritesLeaveADiskWhoseLogIsDamagedAndThatHasNoRoomAtAll` and `TestEveryReadableWriteLeavesADamagedDiskThatTakesNoMore`.

**Cost.** As in Disks11.
