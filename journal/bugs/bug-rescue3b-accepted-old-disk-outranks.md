# Rescue3b: An old disk that passes for current can outrank its cluster

2027-01-09. Open. Left by the model that fixed [Rescue3](bug-rescue3-backup-outranks-by-digest.md).

**How it showed.** By reading. A backup of release 1.x that is started with `--accept-stale-data` can make every other member say `old_generation`.

**Cause.** If two trusted disks' migrations have one weight, the digest decides. No cure has been tried.

**To avoid it.** Do not accept stale data on such a backup while its cluster runs.

**Test.** `TestAClusterDoesNotGiveWayToAnOldDiskThatPassesForCurrent` is expected to fail. It tests only the decision.
