# Keep indexes exact, by a row that names each field's part

2027-01-08. In force.

**The problem.** A recall was a scan of 10 µs a document, and missed a field in conflict. Applying an edit reads nothing, so a member does not know
which entry an edit makes stale. The targets pull apart: 5 µs an edit for three indexes, and an exact count of a million in a second.

| option | an edit of one indexed field | counting a million | |
| --- | --- | --- | --- |
| add entries blindly, and read each candidate | about 4 µs | 20 to 30 s, since a match of a page costs 20 to 30 µs | not built |
| tag entries with their dots, and keep a set of the dots that were cut | about 4 µs | under 1 s | not built. Nothing tells it that a document has two values, so a range counts it twice. Compound indexes and counters still need reads |
| read the document at each indexed edit | 34 to 38 µs | 0.6 to 0.9 s | built. It is still the way for conflicts, sets, counters and bans; to measure it, let `applyEdit` return false |
| **keep a row for each document, with the part that holds each field** | 12 to 14 µs | 0.5 to 0.9 s | chosen |

An edit names the parts that it cuts. If it cuts the row's, no other value is left, and its own value is the field's. The figures of the options that were not built are estimates.
Being exact mattered more than the 5 µs, which is **missed**. Half of the cost is reading the row's block, and most of the rest is three writes to the tree.
One row for all the indexes would save two reads of a patch that names three fields, but an index could then not be dropped or rebuilt as a folder. It was not tried.

**Processor time,** from `BenchmarkIndexes` on one core of a busy machine, with no other load, and all files in memory. The indexes are on `/status`, `/odometer` and `/depot`.
About half of the lab's patches name one of those. At 40 million there were 1.5 million edits of each kind, so compaction had not settled.

| µs | reading documents, 2 million, three runs | rows, 2 million, three runs | rows, 40 million, one run |
| --- | --- | --- | --- |
| a patch of no indexed field | 0.3 to 0.4 | 0.3 to 0.4 | 0.4 |
| the lab's patches | 23 to 32 | 9 to 12 | 16 |
| one indexed field | 34 to 38 | 12 to 14 | 18 |
| three indexed fields | 75 to 86 | 33 to 42 | 68 |
| counting one match | 0.6 to 0.9 | 0.5 to 0.9 | 0.5 |
| building, for each document | 6.3 to 8.0 | 6.9 to 7.9 | 7.6 to 8.0 |

All those runs have two speed-ups, `d18179d1` and `3dc1be57`, which were measured only together. The second builds by following each stored patch as an edit, in place of merging
the document. They took a build from 12 to 14 µs down to 7 or 8, of which decoding the dictionary's code is nearly half. The first skips comparisons within a block, and its gain was within the noise.

**Through the API,** `depot-lab bench query --members 3 --rate 2500` ran once at each of two sizes, on a busy machine. The second run's stall was not explained. Its phases were too short to show the wear.

| documents | more µs an edit | query p50, ms | query p99, ms | saves' p99 meanwhile, ms | counting a half, at worst, ms | building one, s |
| --- | --- | --- | --- | --- | --- | --- |
| 500,000 | 5 | 7 | 15 | 18 | 168 | 14 |
| 1 million | 27 | 8 | 636 | 411 | 488 | 28 |

**A query reads one moment.** If documents were read later than the index, a part that a batch moves between two wagons could be in neither.
So the store gives a snapshot at an exact log position, and the query brings the index to just that.

**Pages share a version of the index.** A cursor that is only a key repeats a document that moves ahead of it, and misses one that moves behind it. A snapshot for each
cursor would pin memtables, and most cursors are abandoned. So an entry keeps its states for as long as a lease may see them, and a sum of the entries' hashes lets a cursor go on at another member whose index is equal.

**What failed.**

- The simulation's faltering disks made a build answer `damaged` where reads had only failed. It now keeps the cause.
- A declaration began its build up to a round late, which made one test fail one time in eight.
- One stand-in makes about 3,000 edits of documents a second, so `depot-lab bench query` has not been run at the full rate. With its stand-in overloaded, on cores that other programs may have shared, it gave 57 µs an edit, which was not explained.
  With 2 million documents on cores that were shared, a build fell to about the budget's floor of a fifth, and took 76 µs a document.

[A later entry](indexes-under-load.md) has the blind entries as built, state deltas, and the figures under load.
