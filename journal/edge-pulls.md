# Serve pulls ahead of the disk, in the scheduler's slices

2027-01-08. In force.

At 25,000 edits a second, fifty edges never finished filling, and ten took 13.6% of their parent's core against a target of 8%.

## The cause

The first guess was that each filling pull read the whole log by itself. Reading the code showed three faults.

- A stretch of the log ended after 190 changes, and a page after 190 records. **Each then waited for a sync,** and a page did so inside the one turn.
- Every waiting fill took its first snapshot at once, and so owed all the log from then on.
- A hub that was two seconds late woke every follower after every stretch.

Pulls that catch up still read by themselves. Sharing that was not needed, and was not built.

## The roofline

With warm caches a value takes 1.8 µs to decode and 1.05 µs to deflate. That is 1.4% of a core for ten edges, and 7% for fifty.
In a busy parent the two take 3.7 and 2.6 µs, and a change takes about 10 in all. The odds have some 700 kB, and each edge has a compressor of its own.

## What each change gained

These are single runs on three cores of a busy machine, with fifty pulls that discard their answers. The same build's p99 varied twofold between runs.

| change | by itself |
| --- | --- |
| one sync for a flush, and no snapshot before a fill's turn (62c4f34c) | on 32 cores, fifty real edges of 9,800 records fill in 20 to 22 s; before, not in 55 s |
| deflate at level 1 (076356c8) | 3.1 to 2.4 µs a value among fifty compressors, for one byte more |
| fills in the scheduler's slices, and not as repairs (e27bf66f) | crews' median save during the fills from 14–16 ms to 10–13; their p99 from 91–364 ms to 36–91 |
| skim keys, and copy a value once (86c6cd3c) | allocation from 4.4% of the core to 1.8% |
| **lost:** rests between the hub's slices (e716ff74) | 21% of the core became 31%, and saves were slower |
| **lost:** a decoder with one table and fewer branches (519a919a) | 1.8 µs a value, as before |
| **lost:** no gathering of syncs; a short sleep in place of the scheduler's `sched_yield` (a line each, not committed) | no change; worse |

## Real edges

`bench edges --slices 20 --rate 25000 --members 4 --records 300000 --warmup 6s --steady 10s --changed 0 --edge-dir /dev/shm --profile FILE`, on an otherwise idle machine of 32 cores.
"After" has other speed work too. The host was short of processors in the runs marked \*. In two more such runs, ten edges before and fifty after, the fill took 19 s and left no time to measure.

| code | edges | core without | with | difference | `edge/parent` in the profile | p99 save without | with |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 10 | 52.6% | 58.7% | 6.1% | | 14 ms | 21 ms |
| before | 10 | 49.7% | 58.3% | 8.6% | | 16 ms | 36 ms |
| after\* | 10 | 45.9% | 55.1% | 9.2% | 7.7% | 27 ms | 34 ms |
| after | 10 | 38.2% | 50.1% | 11.9% | 6.6% | 17 ms | 32 ms |
| after | 10 | 38.5% | 49.6% | 11.1% | 8.1% | 17 ms | 20 ms |
| after | 50 | 39.0% | 65.5% | 26.5% | 26.3% | 19 ms | 33 ms |
| after | 50 | 37.9% | 65.1% | 27.2% | 26.1% | 18 ms | 38 ms |

**For ten edges no gain is shown, and crews are still harmed.** The difference between two periods is coarse: with one edge, the later period was 6 points *cheaper*.
Up to 5 points of the cost of ten lie outside `edge/parent`, and were not traced. In a trace with fifty, a sync's thread took 3 to 6 ms while the hub kept the core busy,
and the 1 ms slices of compaction and of the conflict index entered most cycles of the scheduler. Look there first.

## A thousand edges

`bench edge-crowd` ran twice on three cores. Both times the clock had 10 origins with edges or none, and a context had 67.0 characters against 66.8. Trimming took 11.1 and 10.4 s, against 10.4.
Two things differ. A parent keeps its log for an edge that is away, here 1.3 to 1.9 MiB. And an idle member sent 2.1 kB a second against 385 bytes, with 75 edits in 20 s against none.
Those are probably edges' statuses, which was not checked.

## A crowd in figures

From `depot-lab bench edge-crowd`, the worse of two runs on three cores:

| at one of 8 members | with no edge | with 1,000, a tenth of them away |
| --- | --- | --- |
| origins in the clock | 10 | 10 |
| characters in a context | 66.8 | 67.0 |
| time to trim 1,000 tombstones | 10.4 s | 11.1 s |
| bytes sent a second when idle | 385 | 2,153 |
