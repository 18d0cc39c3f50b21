# Holes6: A member none of whose tables can be read never starts

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** `RottingDisks` seed 9200100, every time. A new member lost two sectors, in its tables, and its next start failed with "the disk is failing its reads". Nothing was lost or set aside, but its unsent edits stayed on that disk.

**The cause.** [A failed read was believed](bug-s1-read-error-that-passes.md) only while some table could be read, at its first byte or its last. Where none could, the bad sectors passed for a failure of the whole disk, for ever.

**The fix.** If no table can be read, but another file in the same folder can, the member writes a table of one byte, and reads that past the cache. If the write fails, as on a disk that is full or read-only, the other file must do.
A disk that fails all its reads is not written to, and nor is one with 16 tables or more, none of which can be read.

`TestAMemberStartsThoughEachOfItsFewSmallTablesHasABadSector` and `TestAWriteLeavesADiskThatTakesNoMoreThoughEachOfItsTablesHasABadSector` show it.

**What it costs.** One small synced write for each failed read, while no table can be read.
