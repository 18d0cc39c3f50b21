# Slow a repair to keep a tenth of a core idle

2027-01-04. Replaced by [one budget for background work](one-cpu-budget.md).

In this entry, the *turn* is the replica's write lock.

`outage` gives the bystanders many cores, so it could not show this. `outage --one-core-each --members 14 --records 14000000 --cut 180s --after 110s` does: each member makes 1,900 edits a
second and is 70 to 80% busy before it serves anything. We reckon that a replay at the full rate takes three tenths of a core more. One run each on a quiet machine.

| | p99 when normal | during the cut | during the catch-up | caught up in |
| --- | --- | --- | --- | --- |
| `7343b53` | 236 ms | 1.2 times that | 14.6 times | 102 s |
| `3155612`: even compaction, and a replay in slices | 118 | 1.6 | 27.3 | 96 |

**Slices did not help,** since the trouble was no long turn but a core with no idle time. In the first run one member's saves queued for 3.8 s. In the second one member's watch fell 3 s behind, and its saves 1.9.
The links did not queue for long enough to keep the replay away. So since `818aaf7` a machine of one or two cores reads its idle time from the kernel, and slows repair, by up to half, to keep a tenth of a core free.
With none at all it sends the asker elsewhere. The price is a slower catch-up from busy neighbours: one run at `d5d5c9e` took 154 s, the last 44 with no load.
We had given that run too short a time limit, which ended it during its final check. So it has no figures.

Later runs, on a shared machine, had fewer members that were as busy: `--one-core-each --skew 1`, with 10 or 8 million records and a cut of 70 or 50 s. One run each.

| | members, edits a second, and their CPU | p99 when normal | during the catch-up | caught up in |
| --- | --- | --- | --- | --- |
| `d40eea9` | 6; 22,000; 70% | 99 ms | 1.04 times that | 37 s |
| `dab7f94` | 5; 24,000; 78% | 87 | 1.38 | 35 |
| about `9d50b2e`: keep 15% idle, and slow to a quarter | 5; 24,000; 72%, as the host was quicker | 68 | 1.34 | 46 |
| `f567190` | 5; 24,000; 80% | 82 | 1.38 | 37 |

So a tenth is enough, and giving way further only made the catch-up longer. `08d583a` took that out again.

## What ran out in the ten-minute cut

At `1f8ca60` the writers' saves queued for 5 s late in a replay on disk, and not in memory, so we blamed the disk. We ran it again at `13ccf64` on ten cores, reading the disk's counters and each process's every 5 s. It missed again, at 9.4 times normal.

- **It was the cores.** In the slow minute the nine that the writers share with the load were under a tenth idle. The host had slowed: the same work took a tenth more CPU in every process. The disk was about half busy, and writes took 0.1 to 0.2 ms in all but one reading.
- **The catch-up is a small part of that.** By a profile it takes 0.26 of a core at the sender, of which 0.15 is zstd, where the load and the writers take 7.7. The same queues formed during the cut, with no repair at all, whenever we ran tests on those cores.
- **But it did not give way,** because only machines of one or two cores looked at their idle time. Since `08d583a` any machine does while it sends a catch-up. That can free only 1.5% of those nine cores.

It was not enough: at `f567190` the run missed again, at 55.6 times, on a busier machine. (With fifteen cores, `1e15533` [met it](results-before-version-1.md#outage-one-member-cut-off).) The queue began before the heal, and so did the one in the 36-minute outage. In both the nine cores were still 7 to 9% idle.
In a shorter overload, stack dumps showed up to 207 of a writer's 256 requests waiting for the replica's turn. So we suspect a convoy when its holder loses the core, but have not shown it, and [a benchmark](less-garbage.md#what-lost) could not make one.

Reading the log in larger pieces would save a tenth of the replay's CPU, by the same profile, and was not built.
