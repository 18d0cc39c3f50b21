# Make delivery and following cheaper where they are, and keep the memtable

2027-01-10. In force.

**The problem.** Among [600 members](where-the-time-goes-with-cursors.md) delivery took a fifth of a member's time, and one that was behind applied 18,000 to 43,000 edits a second. No benchmark had shown parking, since all sent edits in causal order.
`BenchmarkCatchUp` now has 599 origins on 28 links, of which the slowest trails by 50,000 edits, so most edits are parked first. `bench feed --disorder` does the same for a whole member.

## What changed

Times of single changes are from profiles on a crowded machine, where a run differs from the next by a quarter.

| change | why | what it gained |
| --- | --- | --- |
| Parked queues lie in one slice, and a batch is hashed once | each frame walked a map of all the queues | not measured apart. Releasing had been 8% of delivery |
| `Received` answers for a link's members | each acknowledgement built two maps of 600 entries | not measured apart. They had been 9% of the straggler |
| The log copies packed batches, and takes the codebook that most come with | every member packed every edit | 0.5 µs of packing leaves the profile of `bench feed` |
| An index passes over edits whose terms say that they change none, [in the packed form](../internal/packed/skim.go) | it unpacked and parsed all six for the one that it wanted | following fell from 1.44 to 0.70 µs an edit |
| Only a query lists the documents that are not yet durable | the follower hashed every key for that | in the row above |
| An edit that awaits its key's last is no suspect | every second edit within four seconds was read and merged | by arithmetic, nine in ten of those reads, but for hot keys |
| The store's clock takes each origin's latest head, and a window's floor rises for thousands of edits at once | each edit changed up to five maps that were not in the cache | not measured apart. At most 0.15 µs, by earlier profiles |
| The level is one atomic load | a context that has ended takes a lock to say so | 1% of a starved member |

| what failed | |
| --- | --- |
| A flush that touches each record once, with 128 keys ready and not 4,096 | 720 to 750 ns a key, against 660. One miss of address translation is most of it |
| A short cut for the usual envelope's header | nothing that showed, so it was taken out |

## Figures

On a quiet machine, `BenchmarkCatchUp -documents 4000000 -edits 3000000`, with one index. The commits ran in turn, three times, and the machine slowed as they went. The earlier one already has the new parking and [puts off background work](a-starved-member.md), but hurries its flushes.

| edits a second | 2719c9aa | 3ab16e59 | target |
| --- | --- | --- | --- |
| one core, until shown | 387,000; 369,000; 286,000 | 441,000; 345,000; 302,000 | |
| one core, until a query is answered | 251,000; 226,000; 182,000 | 333,000; 267,000; 234,000 | 400,000 (**missed**) |
| four cores, the same | 373,000; 277,000; 275,000 | 385,000; 300,000; 306,000 | a million (**missed**) |

**The later one-core figures flatter:** they leave 234 MB unflushed, where the earlier leave 33. By the profile that is about 0.35 µs an edit, so the best run is nearer 300,000. The benchmark now reports the time with that flush too.

`bench feed` with three indexes, 4 million documents and 42 saves a second ran in turn against release 3.0. It includes the changes to the links.

| | release 3.0 | 2e6c0d84 | target |
| --- | --- | --- | --- |
| µs an edit, on a quiet machine | 24.8 | 15.0, or 0.60 times | 0.35 times (**missed**) |
| the same, twice, while its host took time | 33.0; 38.8 | 31.3; 28.1 | |
| bytes written in the first pair, before compaction has settled | 290 | 313 | 300 once it has (**missed**) |
| bytes on the wire | 68 | 87 | |

## Why not generations

The plan was to make the log's last edits the memtable, so that intake only checks and copies. In the starved member's profile, making the change and filling the memtable take 9% of the time. A generation would keep the hash table's third of that.
So it would take about 6% off what cannot wait. The flush would then parse each edit again, from memory that has gone cold, so the whole would cost more, and a host that is always slow pays the whole.

The prototype's gain came from having no plain form at all: it hashed, stored and folded the short one. [That needs a new form of table](next-steps-for-the-store.md), and a hash that belongs to the level.

What stands in the way of 400,000 is flat. These are µs of a crowded run's 4.6, before the last three changes above:

| | |
| --- | --- |
| unpacking, hashing and parsing, twice for a parked edit | 0.7 |
| readiness, parking and the views' hooks | 0.8 |
| making the change, and filling the memtable | 0.7 |
| the log's tail, and writing it | 0.45 |
| sorting, flushing and compaction | 1.0 |
| following for the index | 0.7 |

## Why flushes are not shared among cores

On four cores, flushes and compaction took 1.1 µs an edit, following 0.7, and the part of delivery that holds the write lock about 1.7. Each has a core of its own, so the lock is the bound, and flushing partitions together would gain nothing.
The next step is to make an edit's change before the lock is taken, and to keep it while the edit is parked.

## Why three indexes write over 300 bytes

This is arithmetic from measured parts, at 40 million aged documents. Nothing was changed, so [the earlier 390 to 610](terms-in-edits.md#what-it-costs-and-what-is-left) stand.

| bytes an edit | the store | the indexes |
| --- | --- | --- |
| the log, with its syncs | 110 | |
| flushes | 65 | 35 |
| merging flushes with each other, to bound the depth | 65 | 65 |
| rewriting the base | 35 | 30 |

Only without the third row is that under 300. A partition of the store would then be about 350 tables deep, and one of an index 230, where the bound is 112. A scan reads a block of each, and may not become a quarter slower.

## What the benchmarks had hidden

Each is one run on the crowded machine, side by side with release 3.0.

| | release 3.0 | now |
| --- | --- | --- |
| `TestSteadyEdits`, 100,000 documents with 25 to 50 patches each: bytes an edit | 258 | 235 |
| the same: µs a read; a page of 100 | 25; 1,052 | 23; 750 |
| ever-new random keys with one index: µs an edit at a replica; bytes | 16.2; 229 | 10.9; 166 |
| the same, with text that no dictionary has seen | 27.7; 672 | 15.4; **746** |

**A slow disk.** Two million documents and an index were dropped from the system's cache every two seconds, on a disk of 2,000 reads a second. No query of about 100 got 503, and the index never lagged by a second. But the writer reached only 2,400 edits a second, of the 5,000 asked. At 200 reads and 1,000 edits a second, a query took 315 ms at p99.

**A real quota of one core,** by control groups' version 1, was not noticed: only version 2 was read. It now is, and such a member ran on one processor, and was never throttled at 12,000 edits a second.

**A renewal's sample** walked every record, and began again at each start. It now reads 128 records at each of up to 1,024 places. The pass that follows saves its place after each partition. The check after that does not, and reads the store once more.

**A restart.** An index is now saved once a second of following would be lost, and rewinds by at most a million edits.
That has shown no gain yet. A lone member with 600,000 documents and one index was killed under load, eleven times for each release.

| seconds until the first query | release 3.0 | now |
| --- | --- | --- |
| median | 1.5 | 1.9 |
| worst | 2.9 | 3.5 |

The two ran side by side on the crowded machine, and one kill differed from the next by up to four times. The kill that took 6.5 s, with 40 million documents, was not run again.
A start still flushes what it has applied again. Otherwise the store would vouch for positions that only the log holds.
