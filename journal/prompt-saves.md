# Keep a save's steps from waiting behind other work

2027-01-09. In force.

**The problem.** Among 20 members a save took 3.4 ms at the median and 18 at p99, where release 1.1 took 1.9 and 7. In `bench depot` its p99 was 24 ms over a bare sync, and beside an excess of peers' edits 41 to 51. The limit is 20.

A save here is a read and a write. We ran the member of `bench feed` under Go's execution tracer, and listed what held its one processor. Unless they say otherwise, figures are from 10 to 15 s on a shared machine, where the host's speed varies by a third.

| scene | `depot-lab bench feed --settle 0 --warmup 3s --audit 2`, and |
| --- | --- |
| twenty | `--records 300000 --rate 8000 --own-rate 400 --members 20 --depots 20 --frames 1500 --outlets 8` |
| busy | `--records 1000000 --rate 25000 --memory 80MiB --members 29 --frames 1200 --outlets 26` |
| excess | `--records 500000 --rate 500000 --batch 50 --frames 2000 --memory 250MiB` |

## The causes, and what each cure gained

Each row adds to those above it. Figures are the p99 over a bare sync, in ms, for every run.

| cause | cure | scene | before | after |
| --- | --- | --- | --- | --- |
| Saves were paced at 20 edits for each, where the rule says 32. Edits come in bursts, and only a surplus was carried. | Carry a shortfall too (4d95be73). | twenty | 9.6, 9.8 | 5.2, 7.1 |
| Go runs whatever a timer or a socket has woken ahead of the scheduler. A flush, a compaction and every link did so in each round, which then lasted 2 to 9 ms. | They take a turn if other work is taking turns (6f376c0d). | excess | 51, 113 | 27, 24 |
| One frame freed all that the other links had parked, and held the write lock for up to 7 ms. | Free 16 KiB at a time (5906959f). | excess | 27, 24 | 16, and 108 as the disk stalled |
| A sync sleeps three times, and after each waited for the end of a busy thread's turn. | Its thread asks for short turns meanwhile (317565f9). | twenty | 5.5, 5.9 | 4.0, 4.1 |
| | | busy | 15.1, 15.8, 15.7 | 15.0, 15.3, 14.2 |
| Syncs were 9 ms apart, so a save that just missed one waited for all of that. | The first save waits 4 ms (bc29089e). | busy | 14.3, 19.9, and 333 as the disk stalled | 13.7, 11.6, 15.3 |

Short turns took the mean sync beside an excess from 1.5 ms to 1.0, and did not move that p99. The last cure costs about 7 bytes an edit, since there are more syncs.

## On the idle machine

These are all the runs of bc29089e, in turn with release 1.1 where that is given. It also has other work, such as a beat from 5,000 edits a second.

| | bc29089e | 884e4637 |
| --- | --- | --- |
| `bench hollin --members 20 --skew 1 --records 1000000 --rate 8000 --duration 24s`: save p50, ms | 3.1, 2.6, 2.6 | 2.3, 1.9, 1.9 |
| its p99 | 10.1, 7.8, 8.5 | 15.9, 7.8, 6.8 |
| a member's core, % | 37, 34, 35 | 40, 34, 34 |
| everywhere p99, ms | 166, 158, 165 | 167, 163, 152 |
| `bench depot --records 2500000 --memory 80MiB --duration 30s`: p99 over a bare sync | 18.8 | |
| the excess: p99 over a bare sync | 19.2, 19.4, 17.7 | |
| thousands of edits applied a second meanwhile | 245, 273, 258 | |
| `bench edges --slices 20 --rate 25000 --members 4 --steady 10s`: the parent's p99 with none, and with 10 | 20.5 and 18.8 | |
| with none, and with 50 | 20.4 and 24.2; 18.0 and 23.0 | |

With only the first four cures, three runs of twenty members had medians of 3.3 to 3.7 ms and p99s of 10 to 11, and `bench depot` had 19.0 and 19.1. So the beat, and not these cures, probably moved the median.

**The median is still 0.7 ms over 1.1's, and both limits are met by only a millisecond or two.** We take the median to be the price of [the second copy](two-copies-of-own-edits.md), on a disk that twenty members share.

## What lost, or was not built

None of these was committed.

| | |
| --- | --- |
| No pacing of saves | In the busy scene the median falls from 8 ms to 2.5, and the p99 to 8 to 13 over a sync. An edit then writes 285 bytes and not 230, and the target is 260. |
| A wait of 5 or 6 ms, and not 4 | The p99 was no better than with syncs 9 ms apart. |
| No gap between syncs on a full core | It took the excess from 22 ms to 17 in one pair, with a fifth more syncs. [Real members needed that gap](a-full-core.md). |
| Syncing both streams at once, always | **Our first guess at the median.** Twenty bare logs on one disk took 0.3 ms for one sync, 0.6 to 1.0 for two in turn, and 0.4 to 0.5 for two at once. But a build that ignored [the order](bugs/bug-twins1-cut-of-an-acknowledged-edit.md) had 2.5 ms against 2.6 among twenty members. With a beat, few saves have another member's edit in their way. |
| Giving the own stream its size in advance | Those bare logs took 0.53 to 0.58 ms. It would change how a start tells damage from a crash. |

## Left

- While a core is not full, a slice of a flush or of the conflict index can land between a save's two syncs, and costs it a millisecond.
- In the busy scene the links' writers woke 7,000 times a second, and took a tenth of the core.
- Three times the capacity on 20,000 connections is still not shown with the released program. Our machines allow 20,000 open files, and it needs 28,000.
  On 10,500 connections and the shared machine it served 71 to 87% of its capacity in five runs, against a target of 90, and 74 and 78% before these cures. It shared that equally, and answered every probe.
