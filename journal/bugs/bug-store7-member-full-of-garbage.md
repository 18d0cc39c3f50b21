# Store7: A member that is full of garbage cannot compact

2027-01-09. Open. Found by an independent tester, a model, that was trying to break the fixes made after release 2.0.

**How it showed.** After a catch-up on a disk of 60 MB, a member had 44 MB of tables for 13 MB of live values. It stayed `disk_full` and behind. Release 2.0 stays full too.

**Cause.** By reading: flushes outrun compaction until only the reserve is left. A compaction frees its input only at its end, so it needs room for all that is live in a partition.

**Not tried.** A compaction that installs its output piece by piece, or partitions that are bounded by the reserve. Either changes every compaction, and so needs more testing than there was time for.

**To avoid it.** Give the member more room, and it compacts by itself. It was seen on disks of 30 to 100 MB.
