# Stranded1: edits wait in a log that was set aside, on a disk that takes no writes

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member had room to set its damaged log aside, but its disk was full, or then turned read-only, or could not hold the refill of its store. Its unsent edits stayed in that log for as long.

**Cause.** Edit recovery delivers them, which a full disk refuses, and it waits for a refill.

**Fix.** They are recovered in a shadow, as in [Disks11](bug-disks11-read-only-and-damaged.md). A member that only lacks room goes back to its disk once they have left.

**Tests.** `TestEveryReadableWriteLeavesADamagedDiskThatTakesNoMore` and `TestWritesLeaveADiskThatHasNoRoomForItsRefill`.

**Cost.** As in Disks11. Back on its disk, the member counts those edits as unsent until it has room to take them in, since it cannot record that copies have left.
