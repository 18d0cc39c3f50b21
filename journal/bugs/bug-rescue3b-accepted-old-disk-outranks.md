# Rescue3b: An old disk that passes for current can outrank its cluster

2027-01-09. Fixed. Left by the model that fixed [Rescue3](bug-rescue3-backup-outranks-by-digest.md).

**How it showed.** By reading, and then in a story. A backup of release 1.x that is started with `--accept-stale-data` can make every other member say `old_generation`.

**Cause.** If two trusted disks' migrations had one weight, the digest decided.

**Fix.** A disk already records that stale data was accepted on it. In a tie it now ranks between a waiting disk and a current one, and its refusal says so by one more byte.

**Not chosen.** If it ranked as a waiting disk, any restored backup could stop it, and two such disks would both give way.

**Cost.** A member on release 2.0 still goes by the digest alone, so against one of those both may give way.

**Test.** `TestAClusterDoesNotGiveWayToAnOldDiskThatPassesForCurrent`, which is now a story.
