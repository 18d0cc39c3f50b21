# Disks11: a member cannot start on a read-only disk whose log is damaged

2027-01-05. Open.

**How it shows.** A start finds the log, or both manifests, damaged on a read-only file system, and exits. The edits that can still be read stay there. Nothing is changed, so they leave once the file system has been repaired, or the folder copied to another disk.

**Cause.** A damaged log is set aside, and its edits are recovered into a new one. Both need writes.

**What was tried.** Nothing was built. It needs a way to send from a damaged log without a replica.

**Test.** `TestAcknowledgedWritesLeaveAReadOnlyDiskWhoseLogIsDamagedElsewhere`, which is expected to fail.
