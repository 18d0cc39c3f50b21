# Scrub everything once a day

2027-01-05. In force.

**The problem.** Most records are never read, so damage lay unseen until a resync or a backup came to it, and by then other disks had some too.
A backup of a damaged store exited 0, and could not be restored.

**The decision** (`e96de25`). A scrubber reads every table and the log, and damage that it meets is [repaired](range-repair.md) like any other. A backup checks each block as it copies it.

- **A pass starts a day after the last one ended.** The alert comes after a week, so a busy member has several chances.
- **It reads 1 MiB a second, in spare time,** or faster if a pass would otherwise outlast the rest after it. `depot scrub` lifts the rate.
- **It saves its place every minute.** A member that is restarted daily would otherwise never reach its last tables.
- **It reads the disk, and not the system's cache** (`08bc38d`). The first version could check a good copy in memory of a block that had rotted.

No other pace was tried, and its cost under full load has not been measured.
