# Holes6: A member none of whose tables can be read never starts

2027-01-05. Open.

**How it shows.** `RottingDisks` seed 9200100, every time. A new member loses two sectors, in its tables, and its next start fails with "the disk is failing its reads". Nothing is lost or set aside, but its unsent edits stay on that disk.

**The cause.** [A failed read is believed](bug-s1-read-error-that-passes.md) only while some table can be read, at its first byte or its last. Where none can, the bad sectors pass for a failure of the whole disk, for ever.

**Why it is open.** No fix has been tried. The start could write a small table, and read that past the cache.

`TestAMemberStartsThoughEachOfItsFewSmallTablesHasABadSector` shows it.
