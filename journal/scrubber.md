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

## A range cannot be dropped from the cache

Release 3.0 dropped each 256 KiB of a table from the cache just before it read them, and about a sixth still came from memory, so a scrub passed real rot.
`posix_fadvise(2)` says that requests to discard partial pages are ignored, and `mm/fadvise.c` rounds both ends of the range inwards. A step also read on to the end of its last block, past the range.
A file system may cache a file in pages of megabytes, so rounding the range outwards to 4 KiB would be no cure.

| option | result |
| --- | --- |
| Drop the whole file once, when the pass comes to it or is resumed in it | **Chosen.** Any page that is cached afterwards has come from the disk since. A table's reads are cold until the pass has been through it |
| Drop the whole file at each step | Not built. It would leave every table out of the cache after the pass |
| `O_DIRECT` | Not built. It evicts nothing, but needs a second descriptor and aligned buffers, and some file systems refuse it |

`Uncache` now takes no range, so the mistake cannot be made again. Three other checks had never dropped anything: an edge's scrub of its outbox, in the tree and in the log, and the checks of small files (the roster, the standing, the dictionaries).
The tests count, with `getrusage`, the bytes that the kernel fetches from a real disk. What still stays cached is a page that is dirty, or that another reader is copying at that instant. The next pass checks it.
