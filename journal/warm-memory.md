# Touch memory before serving

2027-01-04. Withdrawn: it served only the benchmark `rate`, whose load [no depot has](stand-ins.md). It made an idle member large, and was deleted in `3a5c4ce`.

In this entry, `rate` was a benchmark of 16 one-core members that shared 25,000 edits a second; a *receipt* is an idempotency record.

**The problem.** [The tail of saves](less-garbage.md#what-is-left) in `rate` was page faults. A virtual machine's host supplies each page at its first touch, at 4 to 6 ms
for a huge one, and a member's heap grows through some 250 of them in its first half minute. The busiest member has a twentieth of its core to spare, so each stop left a queue.
[With 1,000 members](no-more-tuning-of-wide.md) the same cost, 30 MB each, starved a new machine for 25 s.

**Why not before.** We had turned down touching the budget at the start, because every idle member would be 1 GiB. That was wrong twice. The store's size says how much a member will
need. And Go returns what an idle heap does not use: a member with 2 million records was 660 MiB for two minutes, and 37 to 48 after.

**What was chosen** (`b1a2d92`, `68b07b0`). Before it listens for clients, a member touches four times its store's size, at least 24 MiB and at most three fifths of its budget, and keeps the collector's goal there.
It stops when half of the machine's memory is in use, since members that share one start together. It touches nothing if its container's limit is below its budget: a reviewer saw that it would be killed at every start.

## Figures

`depot-lab bench rate --seed 1`, alternately, on a quiet AMD machine. The later commit also has the two small changes below, and [the new receipt filter](idempotency-filters.md).

| | `911cc73` | `2d76a71` |
| --- | --- | --- |
| everywhere p99, ms | 889 (the machine's first run); 259; 261 | 246; 165; 159 |
| save p99 over a bare sync's, ms | 763; 144; 138 | 164; 40; 34 |
| the busiest member, % of its core | 97.5; 97.1; 96.5 | 96.9; 95.4; 94.7 |
| the largest member, MiB | 545 to 553 | 707 to 710 |

**Two later sets were less kind.** On a very busy host it missed three times, with 1,267 to 3,121 ms. And against `6a2452c` it gave 149, 161 and 841 where that gave 331, 156 and 320.
[The record of results](results-before-version-1.md#rate-16-one-core-members-2-million-records) has them all. It removes one cause of stops, and gives no slack against the others.

`wide --members 1000 --rate 500`, each the first run on a new machine. The hosts were busy and all three missed, so only the shape of the first seconds says anything.

| | host's wait, s | p99 of each 2 s, from 4 s to 24 s | the whole run |
| --- | --- | --- | --- |
| `0669adc`, which warms no small member | 131 | 1,994 to 4,731 ms | 4,528 |
| with `68b07b0` | 339 | 761 to 2,331 | 2,186 |
| with `68b07b0` | 38 | 649 to 1,085 | 1,380 |

A fourth first run, at `3777c45`, gave 1,441 ms. So this seems to shorten the slow start, on few runs and unequal hosts, and does not make that row reliable.

**The price.** The cost is moved, not saved, and **a member that has run for some minutes gains nothing.** A start takes 1.1 s longer where the memory is cold, or 3 to 11 s for 1,000 members on one machine, and a busy member reaches its full size sooner.

## A fault of the lab's

This machine takes all of its disk's interrupts on its last core, and the lab gave that core to a member: 15% of the busiest one's profile, among four members, was everyone's completions.
Among sixteen it was `d015`'s, which may be why a light member was once the slowest. The load now gets that core (`911cc73`). Both columns above have this.

## What else was tried

Shares are of the busiest of four members, by `perf`, on a shared Intel machine. There the same requests took from 41 to 67% of its core from one second to the next, so most changes are smaller than the noise.

| | evidence | |
| --- | --- | --- |
| A table's index is searched by numbers | 1.9% became 1.0 | kept, `9a20448` |
| The quick parser takes 6 KiB of headers, not 4 | the slow one was 1.2% under Zipf; not measured after | kept, `0d6afff` |
| Blocks of 2 KiB in a small store | reading fell from 8.9% to 6.3, and packing flushes rose from 1.1 to 1.6 | not kept: every member would pay about a tenth more disk for one's two points |
| Gathering writers for 4 ms, not 2 | eight members of each, side by side: 74.1% of a core against 75.7, save p50 4.6 ms against 3.1, and p99 no better | not kept |
| Huge pages under the program's own code | 24 members of each, side by side: 62.8% against 62.0 | not kept |
| Syncing over blocks that were written before | in a loop of C, 34 to 40 µs of CPU a sync against 56 to 60 | not built: three points, less the zeros, for a change to how a torn log is recognised |
| Sharing connections in our client, so that one call to the kernel carries many requests | sockets are 18% | not built: crews are separate devices, and only our own load would gain |

The three that were not kept were a constant or a few lines each, and were never committed.

**What is left.** Save p99 is still missed. At 6,000 edits a second of its own, a member's was 6 to 11 ms in 44 of 48 runs of 7 s, and 15 to 18 in the rest. We did not keep a bare sync's from those; in other runs it was 3 to 4 ms. At 8,000 it has no slack.
