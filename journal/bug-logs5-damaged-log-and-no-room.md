# Logs5: A member cannot start with a damaged log and no room at all

2027-01-05. Open.

**How it shows.** A start finds its log damaged, on a disk with 200 bytes free or less and no ballast, and exits with "no space left". With 600 it starts. Free some space, and start it again.

**Cause.** The decision to set the log aside must be on the disk before anything is moved, and the new log needs room too.

**What was tried.** Nothing was built. Going on without that note would let a crash leave an old disk that is trusted. Like [Disks11](bug-disks11-read-only-and-damaged.md), it needs a way to send from a damaged log without a replica.

**Test.** `TestAcknowledgedWritesLeaveADiskWhoseLogIsDamagedAndThatHasNoRoomAtAll`, which is expected to fail.
