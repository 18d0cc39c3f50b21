# Keep the rows though they miss 5 µs, and recheck only what a state delta changed

2027-01-08. In force.

**The problem.** [Three indexes](indexes.md) cost 16 µs an edit, against a target of 5. Each state delta cost a pass over every document. Nothing had been measured under load, and one query had stalled for 636 ms.
Every figure here is of one run on a shared machine, where the same build of a million documents took from 14 to 40 s. So a difference of under a fifth shows little.

## An edit's cost

About half of the lab's patches name an indexed field. The first column is from profiles at 2 million documents, and the second is an estimate.

| µs for each of the lab's patches | before | roofline with rows |
| --- | --- | --- |
| reading the log, and parsing the batch | 0.8 | 0.3 |
| decoding the patch, and finding its fields | 1.7 | 1.3 |
| reading the row | 3.8 | 1.5 |
| three writes, with their flushes and compactions | 3.7 | 1.5 |

A row's read is a system call and about ten cache misses, each of which waits for the last. The wrong guess was that its bytes mattered: the call takes 1.9 µs for 4 KiB, and 1.5 for 512 bytes.

| `BenchmarkIndexes`, a million documents, two rounds | µs an edit | counting a million | |
| --- | --- | --- | --- |
| rows in blocks of 4 KiB | 9.9 to 10.0 | 0.4 s | |
| rows in blocks of 1 KiB | 7.8 to 8.7 | 0.3 s | at 2 million, neither that nor 512 bytes gained beyond the noise |
| **and 32 edits followed at a time** | 7.8 to 8.6 | 0.4 s | chosen. It was meant to save cache misses, and gains nothing there |
| entries added blindly, `53f9c7ac` | 3.4 to 3.6 | 20 s | a lower bound: it never removes a stale entry, and a range can count a document twice |

Blind entries meet one target, miss the other twentyfold, and are not exact. So the rows stay, and **5 µs is missed.**
The stages stay for another reason. At full size the rows take 3 GB, and a depot has 4 GiB in all. 12,500 reads a second, one at a time, are more than a disk of 100 µs can give, so slow reads now overlap.
A test counts that overlap. No run had its page cache limited.

Two more were worked out, and not built.

- **Sorted batches of lookups.** 64 MiB holds 700,000 waiting edits, which is one for each 4 KiB of an index's rows. So hardly two would share a block, and every query would have to settle the waiting edits that it meets.
- **Entries that carry their dots, and a set of those that have been cut.** The set stays in memory until every entry has been rewritten. At 40 MB that is every 14 minutes, for about 2.6 µs an edit on top of the blind 3.5.

**Tiers.** A flush is a 400th of a full index, so its tree would reach 112 tables, and have its base rewritten for that depth. Twelve like tables are now merged with each other, and entries have no filters.
That matters only at full size, where it was not measured by itself.

## A state delta

| option | |
| --- | --- |
| walk the store's blocks that are newer than the delta | not exact: a record that a full resync removes leaves nothing to walk |
| put the keys in the log | a second copy of up to 40 million keys, under the write lock |
| **keep a link to each staged table, and check its keys** | chosen. The tables have exactly the changed keys. If a link is lost, every key in its place is checked |

| three indexes of a million documents | processor time |
| --- | --- |
| one key in 1,000 has changed | 0.25 s |
| one in 10 | 2.8 s |

A query waits for a check of up to 100,000 keys. **An outage of an hour at the full rate still changes most keys,** if they are edited evenly, and then costs about a build, with 503 meanwhile.
Checking while the delta is staged would hide that, and needs a second version of each index. It was not tried.

## Under load

A stand-in makes 3,000 edits of documents a second, so `seed.Patcher` makes them from a table of which part holds each field. These runs had 1 or 2 million documents, 25,000 edits and 20 queries a second.

| change | what it gained by itself |
| --- | --- |
| a build takes the scheduler's turns, and does not rest for as long as it works | it had left 23% of the core idle. Three indexes of 2 million took over 90 s, and then 49 s, with a faster tree as well |
| a backward walk begins with one block, and not sixteen | the median page took 6.2 ms beside 3.4 forwards, and then 3.2 beside 2.8, with no load |
| a query catches up with one moment | see below |
| a query has a head start of 5 ms | not measured by itself. Before it, 4 ms of walking lasted 10 ms at the median, and 45 at p99 |

**The stall.** The lab's neighbour at first sent its edits in bursts, by mistake, and p99 was 456 ms. A query took a new moment after each millisecond of following, so in a burst it never reached one.
With that mended and the stream made even, p90 of catching up fell from 37 ms to 8. The two were not measured apart.
An overloaded stand-in sends in bursts too, so this may have been the 636 ms. But saves stalled for 411 ms then, which this does not explain, and one walk in 600 still took 437 ms on a machine with twice as many threads as cores.

## At 40 million documents

[The last section](#the-figures-at-40-million) has the one run, which **missed every target of time.** At 2 million, with the stream in bursts, an edit had cost 8.3 µs more and the worst count 0.6 s.
The machine's load rose from 35 in the phase with no index to over 100 in the later ones, so some of the 16.5 µs may be that. It was not run again, and the p99 of 791 ms was not traced.

- Following took 11.6 µs an edit, and rows' reads 8.7, some of them in goroutines of their own. 3 µs of those went on fetching filters, which suggests trees far deeper than the tiers should leave.
  Compaction has little time during a build, and the phase came straight after one. The depth was not recorded.
- The build slowed from 5% a minute to 2%, as more of the edits had to be followed and more documents had patches. Early on, a third of it was decoding, and a quarter was sorting memtables, mostly for each step's walk of the rows. A first build has no rows to walk, and could skip that.
- Saves had a p99 of 289 ms during the build, and 41 ms at 2 million. Tests and compilers were sharing the cores of the program that timed them, so this must be measured again before the scheduler's turns are trusted with builds.

## The figures at 40 million

One run of `depot-lab bench query --first 3 --phase 100s --log-limit 512MiB`: a member with one core and three indexes takes 25,300 edits a second, relays none, and answers through HTTP. Every answer was right.
All its files were in the page cache. The machine, an AMD EPYC, was shared, with a load of over 100 on 32 cores during the queries.

| at 40 million documents | measured | target |
| --- | --- | --- |
| 100 matches, at the median | 33 ms | |
| the same at p99 | 791 ms | 20 ms (missed) |
| the same, backwards | 783 ms | 20 ms (missed) |
| counting a million, at the median | 0.8 s | |
| the same, at the worst of ten | 1.4 s | 1 s (missed) |
| more processor time for each edit, of which half name an indexed field | 16.5 µs | 5 µs (missed) |
| building all three at once | 36 minutes | 15 minutes for one, which was not measured |
| a save's p99 with no index | 21 ms | |
| the same with three | 40 ms | |
| the same while they are built | 289 ms | |
| disk for each document, in one index | 45 to 57 bytes | |
| more written to the disk for each edit | 315 bytes | |
| the member's memory, at its peak | 1.2 GiB | 1.5 GiB |

After a state delta, three indexes of a million documents take 28 µs for each key if a tenth have changed, and 250 µs if a thousandth have (`BenchmarkIndexes`).
