# Read on a beat from 5,000 edits a second, and send on it

2027-01-09. In force.

**The problem.** An edit took 0.70 to 0.84 times the processor time of release 1.1, against a target of half. Among 20 members at 8,000 edits a second, a member used more of its core than in 1.1.
**The second is now level with 1.1. The first is still missed, and has not moved.**

## Where the time goes

By `perf`, on a busy Xeon. The first column is `bench feed --records 2500000 --memory 80MiB`, at 16 µs an edit.
The second stands for one of the twenty: `--members 17 --rate 8000 --own-rate 400 --outlets 4 --frames 1200 --records 1000000 --sample 250`, at 62.

| share, % | 25,000 a second | 8,000 a second |
| --- | --- | --- |
| clients' reads and saves | 31 | 31 |
| reading links, and applying | 17 | 17 |
| writing links | 11 | 12 |
| flushes and compaction | 10 | 2 |
| writing the log | 7 | 6 |
| `fdatasync` | 6 | 11 |
| Go's scheduler and monitor | 6 | 8 |
| the index of conflicts | 5 | 1 |
| the lab's watch | 4 | 9 |

No function has over 2.5%. Code that has just been woken is slow: `http.ReadRequest` took 3 µs in a loop, and after a sleep of 1.6 ms it took 20, then 5.4, then 4.4.
It took 24 after spinning for 12 ms too, so the host's other guests are the likely cause. What counts is therefore how often each path is entered.

## What each change gained

Each cell has two pairs, [side by side](frames-in-the-log.md).

| | load | µs an edit | its price | kept |
| --- | --- | --- | --- | --- |
| a beat from 5,000 edits a second, and not 10,000 | 8,000 | 56.9 → 51.8; 56.5 → 50.9 | 3 ms on the last hop | 4383c91b |
| no linger shorter than a beat | 25,000 | 13.8 → 13.4; 12.9 → 12.4 | up to 6 ms on the first hop | 4383c91b |
| quicker short numbers, and no hashing for the log | 25,000 | 16.8 → 16.7; 16.1 → 16.0 | | 145c7c57 |
| a beat of 12 ms however short the linger (`cycle := max(linger, beatMax)`) | 8,000 | 47.7 → 44.2; 50.5 → 47.0 | 3 ms more on every hop | no |
| huge pages from 64 MiB of `--memory` | 25,000 | 15.0 → 14.6; 16.2 → 15.9 | up to 2 MiB | no |
| a key is restless if the last round suspected it | 25,000 | 15.1 → 15.2; 16.8 → 16.6 | | no |
| profile-guided compilation, for the fourth time | 25,000 | 18.1 → 18.1; 17.0 → 16.8 | | no |

- The second matters only up to ten members, since more linger longer. It gains nothing among 600.
- The beat first took the median save from 2.7 ms to 4.6, since its bursts looked like a stream of edits to the pace of saves. That now carries a shortfall too.
- The longer beat would trade the main figure for time on a core that is a third full.
- A member with the default memory has huge pages already, so that gain was only the small benchmark's.

[Quicker saves](prompt-saves.md) spent about as much as these gained at 25,000 a second. With both, three pairs took 13.6 → 13.5, 14.9 → 14.9 and 15.0 → 14.8 µs.

## Twenty members

`bench hollin --members 20 --skew 1 --records 1000000 --rate 8000 --duration 40s`, in turn on an idle machine of 32 AMD EPYC cores. The second column was just before the last two rows of [the log's reading](frames-in-the-log.md#what-it-first-cost).

| | 884e4637 | with the beat |
| --- | --- | --- |
| a member's core, % | 38.7, 35.3, 37.1 | 37.0, 36.6, 37.6 |
| edit-to-everywhere p50, ms | 101, 104, 103 | 104, 105, 105 |
| its p99 | 167, 162, 161 | 160, 159, 162 |
| save p50, ms | 2.10, 1.96, 2.11 | 2.88, 2.86, 2.91 |
| save p99, ms | 14.1, 6.9, 7.5 | 9.4, 9.5, 9.5 |
| read p99, ms | 8.6, 2.4, 2.5 | 2.7, 2.7, 2.7 |
| most resident, MiB | 482, 515, 482 | 285, 288, 280 |
| wire bytes an edit | 78.9, 78.7, 78.6 | 73.4, 73.3, 73.3 |
| back to current, s | 2, 2, 2 | 3, 3, 3 |

The last row is in whole seconds, and [had been 2](three-versions-in-turn.md). We did not trace that.

## One depot

`bench depot --records 2500000 --memory 80MiB --duration 30s`, in turn on the same kind of machine. A wrapper gave 1.1's stand-ins 1 GiB and four threads. No edit failed.

| | 884e4637 | cbcdc4ce |
| --- | --- | --- |
| µs an edit | 24.6, 24.3, 25.2 | 18.5, 20.1, 17.6 |
| bytes written an edit | 497, 490, 488 | 277, 280, 281 |
| wire bytes an edit | 79.5, 79.3, 79.3 | 73.2, 74.8, 74.3 |
| the store, MiB | 373, 361, 366 | 314, 315, 315 |
| edit-to-everywhere p50, ms | 77, 78, 82 | 84, 87, 82 |
| its p99 | 109, 96, 110 | 103, 107, 99 |
| save p99 over a bare fsync, ms | 18.6, 15.5, 21.0 | 18.0, 19.5, 15.7 |
| read p99, ms | 9.7, 8.2, 12.4 | 8.9, 10.8, 7.8 |
| ready after SIGKILL, s | 0.64, 0.92, 0.61 | 0.53, 0.50, 0.48 |

The pairs give 0.75, 0.83 and 0.70 times the processor time. **The bytes miss 260 too,** though they have fallen from 310. They are 15 above `bench feed`'s, and we did not find why.

## What half would take

A third of what is left must go, and the path of others' edits is under half of it. Clients' calls cost 200 µs each, and perhaps a quarter of that if several were served together.
But that adds milliseconds to every read. Holding back only saves, until just before the sync that they wait for anyway, might gain 4%, and would tie the HTTP server to the log. Neither was built.
