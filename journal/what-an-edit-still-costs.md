# Overlap five more cache misses, and stop tuning an edit

2027-01-10. In force.

**The problem.** An edit cost [18 µs among 600 members](where-the-time-goes-with-packed-links.md), against a target of 10, and [catching up](cheaper-delivery.md#figures) reached 234,000 to 333,000 a second, against 400,000.
The bytes that three indexes write, and a query's p99, had not been measured on this version.

Everything here ran on three cores of a crowded machine, with the files in memory. The same program differed by up to 1.7 times from one minute to the next. **Nothing ran with 40 million documents.**

## What changed

A profile of `BenchmarkCatchUp -documents 2000000 -edits 2500000` has no function of ours over 3%. These were the ones that waited for memory.
Each share is over the time of unpacking and parsing in the same profiles, which did not change, and is scaled to the whole run before. It is of seven profiles before, and three to ten after.

| change | % of the run before | after |
| --- | --- | --- |
| a memtable fetches the records of the keys that it has, 32 at a time | 9.5 | 8.4 |
| an envelope is opened in place | 2.3 | 1.0 |
| a parked queue fetches its next places, since unlocking waits for every store | 2.7 | 1.5 |
| the log joins a write's entries in memory that it uses again | 0.6 | 0.2 |
| the follower fetches a run's buckets of its window together: the time in its question, by one profile before and four after | 1.3 | 0.6 |

Together that is about 5%. [An earlier short cut for envelopes](cheaper-delivery.md#what-changed) had shown nothing.

| what failed | |
| --- | --- |
| [a flush that also fetches each key's newest link](paths/flush-fetches-links.patch) | 4% of a flush, which is within the noise |
| [a pool of the parked queues' arrays](paths/parked-queues-in-a-pool.patch), on the code before the change above | nothing alone, since the stall was the unlocking. With the fetch it gains 0.5% more, for twenty lines |

| catching up on one core until a query is answered, thousands a second | first | second | third |
| --- | --- | --- | --- |
| before [the changes to the index](rows-through-a-surge.md) | 296 | 284 | 303 |
| with those, side by side | 304 | 344 | 347 |
| with those, later | 316 | 423 | 269 |
| and with these, side by side | 369 | 487 | 291 |

The last row's program also had the flush's change, which was then taken out. All leave over 200 MB unflushed, and with that flush the last row is 285, 387 and 230.
**So 400,000 is met only while the host is quiet, and without the flush.**

`bench feed --documents --indexes 3 --members 29 --frames 1200 --outlets 27 --own-rate 42 --serve=--linger=23ms --records 2000000 --disorder 60ms --rate 15000 --settle 0 --duration 35s` ran in turn, around both entries' changes. Two cores could not feed it 25,000 a second.

| | before | after |
| --- | --- | --- |
| µs an edit | 21.1; 18.2; 17.7 | 18.6; 16.8; 17.7 |
| following, % of the member | 11.6 | 7.9 |
| bytes on the wire | 89.9 | 91.4 |
| most resident, MiB | 378 | 421 |

## What stands in the way

**A third of release 3.0's time.** This was [0.60](cheaper-delivery.md#figures), and by the table above it is now about 0.56. These are the shares in the three later runs.

| | % |
| --- | --- |
| reading links and unpacking | 17 |
| sending | 17 |
| delivery | 17 |
| 42 reads and saves a second | 10 |
| sorting, flushes and compaction | 8 |
| following for three indexes | 8 |
| one watch | 6 |
| the sweep for conflicts | 4 |
| writing the log | 3 |
| the runtime, and the rest | 10 |

The store's own rows come to 40%. If they all cost nothing, the member would be at 0.34. So no change to the store alone meets 0.35.

That benchmark reads no suspected conflicts, since its origins are never concurrent. We did not reproduce the 7% that they took among 600, and changed nothing there.

**300 bytes written.** The same benchmark ran for 400 s with a million documents and `--memory 32MiB --log-limit 256MiB`, which is a fortieth of the size. We added up the greatest size of each file, over the last 4.5 million edits. That leaves out what syncs write again.

| | bytes an edit |
| --- | --- |
| the log | 112 |
| the store | 187 |
| three indexes | 201 |
| all | 500 (**missed**) |

The log and the store alone use up the target. It needs a smaller form of edit in the tables, or [partitions three times as deep](cheaper-delivery.md#why-three-indexes-write-over-300-bytes).

**A query's p99 of 20 ms.** `bench query --records 4000000 --phase 40s --first 3 --own-rate 42` ran twice at 25,000 edits a second, and every answer was right. The second run was profiled, and its other phases were cut short.

| ms | first | second |
| --- | --- | --- |
| 100 matches, median | 7.2 | 9.0 |
| p99 | 34 (**missed**) | 33 (**missed**) |
| p99, backwards | 37 | 35 |
| a save's p99 with no index and no query | 15 | 14 |

A page took 6 ms of the processor, and two fifths of that was finding its documents in the tables. The rest of its p99 is waiting, and we did not find how much of that was the host's.
In the first run three indexes cost 2.2 µs an edit more than none.

**A seventh of a core.** `bench feed` with one index, a million documents and `--steal 0.857` left the member 21% of a core, as [before](a-starved-member.md#what-it-gave). In one run of 30 s it applied 24,900 edits a second at 8.5 µs each, and showed them within 663 ms at p99.
Its store did not grow in that time, so no flush is counted, and a seventh allows only 5.7 µs. **So that target is still missed.**
