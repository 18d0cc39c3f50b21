# Let a starved member put off all that can wait

2027-01-10. In force.

**The problem.** Among [600 members](where-the-time-goes-with-cursors.md), one with 60% of a slow core fell behind without bound. Much of its time went on work that no edit waited for. These are shares of a member's processor time, in profiles of 8 or 10 s each.

| | the straggler | four members in the rise and after it | the worst in the main job |
| --- | --- | --- | --- |
| flushes and compaction | 13% | 5 to 8% | 14% |
| following for the index | 1% | 17 to 29% | 10% |
| counting tombstones for the status | 7% | 0 to 1% | 1% |
| reading suspected conflicts | 1% | 0 to 1% | 27% |

Each had its own reason. A flush kept to a timetable. The index gave way only while a link waited for a turn, and a link that waits for credit does not. The census had no budget at all.
Its step was also unbounded twice over: it passed any number of dequeued entries, and its walk first sorted every unsorted key in the memtable, with the store's lock held.

## The sign

| option | |
| --- | --- |
| no idle time | not enough. Another program may fill a core that the member hardly needs, and its indexes would then stop for nothing |
| edits that come late | not enough. Every member takes old edits from one that returns, and a clock may be wrong |
| links that wait for turns | what the index had. It misses a member whose host has its core |
| scale each task's least share by the processor time that the member gets | the first option's fault again |
| **under a tenth of the cores idle, and most of the last thousand edits over 300 ms late** | chosen |

Lateness is noted at each frame, and holds for 250 ms. Idle time is read once a round. A wrong clock costs only the least shares of a member whose core is full anyway.

## What waits, and for how long

| work | while starved | its deadline |
| --- | --- | --- |
| sorting, sweeps, suspects, scrubs, purges, the census | a thousandth of a core each, or nothing | none |
| following for the indexes | the same | from when its backlog has 60% of the log's room, it rises to half of the core at 85% |
| flushes | a two-hundredth | from 1.75 memtables held, it rises to all of the core at 2.5, where writes stall |
| compaction | a thousandth, or 3% if somebody waits for it | as before, by how far it is behind |
| repairs | as before | |

With 1 GiB the flushes wait for about 1.6 million edits, or a minute of the usual load. We had wanted several minutes. The bound is the time of a start, which must apply them all again, and not memory.
A member that stays starved must still flush, and settles at the share that this needs. So waiting helps a surge or a return, and does little for a host that is always too slow.

An index that is behind gains too: a hot document that needs a read is read once for the whole backlog.

**Our wrong guesses.** Flushes that had waited at first took half of the core as soon as the member had caught up, which would have starved it again. They now take spare time.
The index's deadline first went by `--log-limit`, and a test found its entries dropped at three quarters of that.

## What it gave

`BenchmarkCatchUp -documents 4000000 -edits 3000000` ran on one core of a crowded machine, with and without this change, within minutes of each other. It showed 246,000 edits a second before, and 273,000 after. That is one run each, and within the noise. [The sum of all the changes](cheaper-delivery.md#figures) is clearer.

`bench feed --index --records 1000000 --memory 1GiB --disorder 60ms --steal 0.857` left the member 21% of a core, since the thief's sleeps ran long. The machine had three times as many threads as cores. It was one run.

| | |
| --- | --- |
| edits applied, of 25,000 a second | 19,700 |
| p99 until shown | 6.4 s and growing, against a target of 1 s (**missed**) |
| µs an edit | 10.7, where a seventh of a core allows 5.7 |
| flushes, compaction, indexes, sweeps and counts | none reached 2% |

| what was left | share |
| --- | --- |
| delivery | 30% |
| reading and unpacking frames | 16% |
| relaying | 16% |
| 42 saves a second, their reads, and a watch | 12% |
| writing the log | 5% |
| the runtime, and the protocol's rounds | the rest |

So the target now stands or falls by the work that cannot wait. That machine ran `BenchmarkCatchUp` at about half of a quiet one's speed. A quiet run was not made.

**Among [600 members](where-the-time-goes-with-packed-links.md)** none fell behind without bound, and counting took under 1% in twelve profiles. The links had changed too.
But 281 still said `index_behind` 50 s after a surge. Three profiles from then show two causes. The index had only 6 to 16% of the member's time, since it leaves 15% of the core idle.
And reading documents took 40 to 65% of that, against 10 to 25% in the main job. [The window of edits was too short](rows-through-a-surge.md).

## What it costs

- **A kill while starved** leaves up to 2.5 memtables to apply again. After the benchmark's 234 MB a quiet start took 4.0 to 4.9 s, where 33 MB took 0.65 to 0.93.
- **The index then reads a row for each edit of its backlog,** since a checkpoint does not say which rows were read ahead of their edits. The first query came after 7.5 to 9.1 s, against 5.4 to 7.3. Saving those keys' hashes would cure it.
- Queries get 503 sooner at a starved member, and its list of conflicts is older. A member that is starved for a week says `scrub_overdue`.
