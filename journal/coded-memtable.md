# Code a memtable's values as they come, and do not make the log the memtable

2027-01-10. In force.

**The problem.** Among [600 members](where-the-time-goes-in-3-0.md) the store took about 2.7 µs of an edit: 0.5 to fill the memtable, 1.5 to flush and 0.6 to compact, before any document had aged.
A flush waited for three cache misses a key, and then coded each value. Sorting held the write lock for a millisecond at a time. An edit took about 185 bytes of memory, so partitions were soon too deep, and were merged twice.

A prototype had kept the log's last two million edits as the memtable, in their short form. It made an edit readable in 0.24 µs, and did everything in 1.3.

## What was built

- A key and its first value lie together, and the value is coded at once with the words that its table will have. An edit takes about 115 bytes, by arithmetic.
- A flush copies the nine entries in ten that need no fold, with no merge around them. If its tables would be small it codes them again, so that each need not list every word.
- A goroutine sorts the keys, at compaction's priority. A walk or a flush sorts what it has left, and holds up no writer.

`TestSteadyEdits` ran with two million documents, 7 to 14 patches each, and `-steady-memory 16`. Its files were in memory, the three programs ran at once on a core each, and the machine's load average was over 100.

| | 4a5f14a4 | with [splicing](splice-changes.md) | and this |
| --- | --- | --- | --- |
| bytes written an edit | 197.6 | 197.6 | 182.1 |
| µs an edit | 3.59 | 3.28 | 2.89 |
| most disk for a record, bytes | 590 | 590 | 633 |
| a read, µs | 27.5 | 20.4 | 23.7 |
| a page of 100, µs | 965 | 655 | 791 |

Two earlier rounds had other sizes of memtable. They gave 3.25, 3.23 and 2.91 µs, and 5.12, 4.72 and 4.75 while every flush still coded again.

**Elsewhere the gain is small, or does not show.** These compare the commits on either side, which also made packing cheaper.

| | before | after |
| --- | --- | --- |
| `bench feed`, three pairs in turn: µs an edit | 12.1; 12.9; 13.2 | 12.6; 13.0; 13.4 |
| the same: bytes written an edit | 196; 198; 194 | 194; 193; 194 |
| one profile of each: µs to fill the memtable and to flush | 1.36 | 1.15 |
| `BenchmarkCatchUp`, three pairs that each shared a core: µs an edit | 4.69; 4.38; 4.45 | 4.54; 4.26; 4.30 |
| the same with the start that follows, seconds in all | 18.1; 17.3; 18.2 | 18.4; 17.6; 18.4 |
| of those, the tree's, in the three together | 33.1 | 30.8 |

So whole runs were 1 to 4% dearer, and the profiles put that outside the tree. Coding does add 0.1 µs to the part of an edit that cannot wait. We kept it for aged documents, which are the real case.

## Why the memtable holds only a quarter more edits

It could hold 1.55 times as many in the same memory, and then wrote 179.5 bytes an edit. But a start applies and flushes every one again, at the same cost as before: 33 ms for each megabyte in `BenchmarkCatchUp`, against 32.
We had hoped that packed blocks would pay for that, but reading the log is only a sixth of a start. So a memtable is full by its plain bytes, and the saving is in memory. Writes stall by those too: until they did, a kill during a catch-up replayed half as much again.
By arithmetic a start now replays 1.2 times as many edits as in 3.0.

We first took a fifth off the memtable's bytes instead. That also shrank it for large values, which do not code, and a story of damage then found too few keys in its table.

**Not flushing at a start** would halve it. That flush makes the new incarnation durable. Noting that ahead of the replay would vouch for positions that only the log holds, so we left it.

## Why not the log as the memtable

We argued this, and did not build it. The prototype gains by never making a change: its tables hold the same bytes as its log. Ours hold changes, so each edit would still be converted, only at the flush, and from a form that is dearer to read.
Intake must also look at every edit, for the indexes, conflicts, tombstones and hashes, all of which the prototype lacked. And the tree takes entries that are in no log.
So it pays only with a new form of table too. [The steps](next-steps-for-the-store.md) say what that needs.
