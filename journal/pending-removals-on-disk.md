# Keep pending removals on the disk, an entry for each

2027-01-05. Replaced by [headers](headers-and-ranges.md).

**The problem.** A replica held every pending removal in a map, one for each dot, and rewrote a dot's whole cut whenever an edit added to it. That had four faults, and each failed a new test.

- **Memory.** No acknowledged edit may be refused, so a limit on local patches bounded nothing. Sixty depots each described 500 kB of a version that had not arrived, and a replica's heap grew by 176 MB. Taking them in held its write lock for 12 s.
- **The version kept them.** This was thought to end when the version arrived. It did not: a version of 37 bytes then had a cut of 30 MB, and so would any version that was already held.
- **Lost dots.** An asker listed every key that had a pending removal. With 5,000 whose dots were lost, every state delta was a full resync.
- **A dot that was used twice** had room for one removal. The second took the place of the first, and a replaced value was shown.

## Options

| option | why not |
| --- | --- |
| drop a removal once its dot's member has expired or been removed | the dot can still come: from an expired member, a drain that is reopened, or a log that is recovered. It would bring back a deleted value |
| a smaller limit for each depot | it refuses honest patches, and a thousand depots still multiply it for each of any number of dots |
| an edit with many descriptions waits for the version (R3) | its origin would stand still for good if the version is lost |
| keep the removal in the record, as a change that never folds away | one dot's cut must fit in memory (R19), and this one has no bound |
| **an entry on the disk for each removal, named by its hash** | chosen |

An entry is written without a read, and a second copy changes nothing. It is in two tables, because an arrival looks by dot and a transfer goes by key. Memory has 520 bytes for each origin that has any,
so an edit reads the table only if it may have one waiting. The limit on local patches is gone.

- **A version keeps only the descriptions that fit it.** They are not turned into numbers, since a version with no part left would then go before it is stable, and it may be all that makes a state delta send its key.
- **An asker lists its keys after the offer,** and only those whose dots the sender has. The others could change nothing.
- **A sender skips the entries that it flushed before the gap,** as it does records. So lost ones cost nothing in a later state delta, unless that reads the whole store.
- **Transfers and range repairs take them a page at a time.** A repair stores each page as it comes, which is safe because the replica has by then delivered the edits that made them.

## What it costs

These are from `TestManyDepotsThatPatchAVersionThatHasNotArrivedCostOnlyDisk`, one run each, on a busy machine. The old code was given fewer depots, since its time grew with their square.

| heap, and time | before, with 60 depots | now, with 200 |
| --- | --- | --- |
| delivery | 176 MB, 12.0 s | 16 MB, 2.1 s |
| a resync | 58 MB, 2.1 s | 11 MB, 1.3 s |
| a range repair | 86 MB, 0.1 s | 16 MB, 1.4 s |
| the version's arrival | 57 MB, 0.02 s | 2 MB, 0.3 s |
| its arrival by a state delta | 173 MB, 0.3 s | under 1 MB, 0.4 s |

The arrival reads all that has waited, once, under the write lock: 3 ms for each megabyte here. A start and an install pass over the table of dots, which has no cuts.
**That is not bounded.** With 600 depots that had each described a megabyte, the arrival took 0.7 s in one run, after 6.3 s to take their edits in. Over half of it was copying, so tuning would give a factor and no bound.
A bound needs the reading done outside the lock, on each of three ways in: a link, the parking and a state delta. The version cannot be shown before its cuts, which would bring back removed fields.
Applying the log again to a damaged range does not narrow descriptions, and nor is a version's that cannot be decoded.
