# Store7: A member that is full of garbage cannot compact

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fixes made after release 2.0.

**How it showed.** After a catch-up on a disk of 60 MB, a member had 44 MB of tables for 13 MB of live values. It stayed `disk_full` and behind. Release 2.0 stays full too.

**Cause.** By reading: flushes outrun compaction until only the reserve is left. A compaction frees its input only at its end, so it needs room for all that is live in a partition.

**Fix.** The reserve covers the largest compaction that may be due, a full disk makes every changed partition due, and a small disk has small partitions. See [room to compact](../room-to-compact.md).

**Test.** `TestAMemberCompactsThoughItsLiveRecordsExceedTheReserve`, and this bug's scene.

**Cost.** A nearly full member refuses writes a partition's size sooner, until it has compacted.
