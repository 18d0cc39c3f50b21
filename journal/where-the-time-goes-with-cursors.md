# Where the time goes, with a cursor for each origin

2027-01-10. In force.

**The questions.** Among 600 real members, does the fleet now recover under load from a surge, and from a split that outlasts its logs? One machine shows [that trap](where-the-time-goes-in-3-0.md) only sometimes. And with cheaper indexes, what sets the main job's tail?

## What the run showed

One run of `depot-lab field`, at `c9c9d5ae`, the first commit with a cursor for each origin. **The fleet did not recover, and the tail was worse than 3.0's. The run was not audited:** three minutes after the load had ended the members' clocks still covered from 45 to 67 million edits, and it was stopped to save its cost. So it does not show that nothing was lost.

| | 3.0 | this run |
| --- | --- | --- |
| half of the members have an edit after, typical ms | 122 | 121 |
| all but six, typical; p99 | 204; 845 | 481; 3,207 |
| the last, p99 | 4,046 | never |
| µs an edit | 26 | 20 |
| % of the core that the host took: median; 90th percentile | 0.6; 2.1 | 8.1; 24 |
| applied when offered 50, 75 and 100 thousand | 49, 37, 29 | 47, 45, 30 |
| received twice at 75,000 | 30% | 0.5% |
| the last is current after a cut of 90 s | 42 s | 228 s |

The hosts were far busier than 3.0's, so the two runs do not compare cleanly. But that does not explain the following.

1. **Sending still cost much more than was sent.** Under overload, links' writers took 43 to 50% of the core, and delivery 11%. Of the whole, 33 to 37% was `wal.Selection.Next`, mostly reading pages from files. Credit by origin lets a link's 21 origins drift apart, and each then scans the log alone. The log is thus read up to 600 times, and not 28. The model and the runs of 80 processes had both passed.
2. **A member with half a core fell behind without bound at the usual load.** d507 had 50% of its core and its host 41%. It was 12 s behind in the first window and six minutes by the end, and it set the tail alone. We have no profile of it, and suspect that it went on serving such scans.
3. **A fleet that is behind by more than its logs hold goes from one state delta to the next.** The split began 500 s behind, so it tested that and not a split. Each member's clock was different, so no one delta made it current, and it delivered nothing meanwhile (R8). One member's first two deltas, of 44 and 144 MB, took 79 and 100 s, and its next was unfinished after five minutes. Each large one also began its index again.

**Our mistakes.** The rise went on to 400,000 a second, which left a backlog that needed ten minutes even with no fault, and spoiled the split and the audit. Stop at 100,000, and let a stage begin only when the fleet is live. Results were about 800 kB a machine, and took four fetches. The cluster cost 440 core-hours.

## A second run, with the scans cured

At `df419ee2` a link's origins stay together, scans give way to delivery, and a sealed segment has a directory by origin. The question was whether that cures the overload. This run had 600 members, but 8 million documents, a main job of 180 s, a rise to 100,000 a second, and no split.

**It was not audited either.** After 14 minutes three slow members were still digesting their slices, we stopped it, and the lab then counted no replica. The 600 clocks were within 6 edits of each other.

| an edit is shown at, ms | typical | slowest 1% | the limit, typical | the limit, slowest 1% |
| --- | --- | --- | --- | --- |
| its own member | 10 | 212 | 0.59 | 0.59 |
| half of the members | 123 | 321 | 64 | 64 |
| 90% | 188 | 405 | 64 | 64 |
| all but six | 6,802 | never | 64 | 72 |
| the last | 167,323 | never | 79 | 148 |

| % of a member's core | the median member | the 90th percentile | the most |
| --- | --- | --- | --- |
| its own code | 41 | 50 | 69 |
| its time in the kernel | 11 | 13 | 20 |
| interrupts and the network's tunnels | 9.5 | 21 | 34 |
| waiting for the disk | 1.9 | 3.1 | 5.0 |
| waiting for its host | 4.2 | 21 | 44 |
| idle | 25 | 37 | 46 |

An edit cost the median member 21 µs. **The last were last because their cores were full:** four of them had 56 to 63% of a core, tunnels had 25 to 33%, and they fell behind without bound. In one such profile delivery had a fifth of the time, sending a fifth, flushes an eighth, and a count for the status 7%.

| offered, edits a second | applied by the mean member | % received twice |
| --- | --- | --- |
| 50,000 | 43,351 | 1.5 |
| 75,000 | 42,527 | 0.09 |
| 100,000 | 38,916 | 0.08 |

So the collapse had become a plateau. But 130 s after the surge the median member was still 3 s behind, and the last 348 s. Every member's index was behind, for up to 972 s.

| current again after, s | half | 90% | the last | the last, in 3.0 |
| --- | --- | --- | --- | --- |
| 20 s down | 11 | 23 | 423 | 30 |
| a cut of 91 s | 45 | 288 | 298 | 42 |

**"Never" was partly the lab's fault, in both runs.** After the main job it followed only a quarter of the sample, and recorded the rest for 30 s more. An edit that a straggler showed later than that was counted as never shown. Now it follows the whole sample to the end, and a run that is stopped keeps the audits that have finished.

## The first run's report

**The setting.** 600 members at level 4, on 200 machines (4 x AMD EPYC, 16 GiB, go1.26.8), with seed 401. Each has 40,000,000 records (documents), and the number of indexes is 1. 12 have an edge.
A bare round trip took 63 ms, or 117 at p99, and a bare sync 0.57 ms, or 12. Clocks were up to 62 ms apart, which has been corrected. Logs are limited to 1GiB, and to 80MiB for the split. A machine's members share their first tables, and so their cached pages.

**The audit.** No replica was audited, so the report gives these figures only with `--wrong`.

| figure | measured | target at full size | verdict |
| --- | --- | --- | --- |
| p99 at the last member in reach, ms | never | 300 | **missed** |
| the same, over the limit | never | 2 | **missed** |
| p99 of the worst ten seconds, ms | never | 1,000 | **missed** |
| typical at the last member, ms | 190,644 | 170 | **missed** |
| Mbit/s that the mean member sends | 11 | 26 | met |
| the highest step that it held at a p99 of 1 s, edits a second | 0 | 75,000 | **missed** |
| the least applied under overload, over the most at any step | 0.23 | 0.90 | **missed** |
| % of edits received twice, under overload | 8.2 | 3 | **missed** |
| every member is live again after the surge, and stays so, s | never | 1,175 | **missed** |
| every member is under a second behind after the heal, and stays so, s | never | 60 | **missed** |

### The main job

25,000 edits a second for 460 s, of which 24,936 were saved. The table follows 10,847 edits to every member that was in reach.

| an edit is shown at, ms | typical | slowest 1% | the limit, typical | the limit, slowest 1% |
| --- | --- | --- | --- | --- |
| its own member | 10 | 208 | 0.57 | 0.57 |
| the first hop's members | 85 | 276 | 33 | 33 |
| half of the members | 121 | 356 | 65 | 65 |
| 90% | 179 | 787 | 65 | 65 |
| all but six | 481 | 3,207 | 65 | 74 |
| the last | 190,644 | never | 80 | 145 |

**The limit** is two hops of 32 ms and two syncs of 0.57, delayed by the pauses that a real-time probe saw on the writer's core and on each reader's.
It allows nothing for processor time, lost packets or relays' pauses. **The p99 is never times the limit.** That of the worst ten seconds, from second 451, is never ms.

Of the 121 ms until half have an edit, 10 are the save and 63 the flight of two hops. That leaves 47 for lingers, beats and queues. The long tail, from 90% to the last, typically adds 190,465.

| from second | members away | half, typical ms | the last, typical | the last, p99 | its limit | the mean member's % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 24 | 124 | 12,090 | 14,633 | 156 | 49 |
| 59 | 24 | 121 | 17,424 | 24,869 | 133 | 47 |
| 98 | 24 | 117 | 23,885 | 27,927 | 126 | 48 |
| 137 | 24 | 120 | 60,018 | 91,930 | 111 | 51 |
| 176 | 17 | 117 | 126,473 | 161,392 | 146 | 49 |
| 215 | 14 | 117 | 186,993 | 192,899 | 141 | 49 |
| 254 | 73 | 116 | 194,656 | 482,876 | 133 | 49 |
| 293 | 73 | 123 | 449,298 | 477,129 | 140 | 53 |
| 332 | 19 | 150 | 420,014 | 438,692 | 154 | 59 |
| 371 | 16 | 122 | 379,696 | 399,875 | 161 | 53 |
| 410 | 13 | 119 | 342,376 | 360,596 | 175 | 52 |
| 449 | 13 | 118 | 319,037 | never | 130 | 52 |

### Where the cores' time went

These are the 516 members that had no fault in the main job. Each row is ranked by itself.

| % of a member's core | the median member | the 90th percentile | the most |
| --- | --- | --- | --- |
| computing: the member's own code | 39 | 46 | 57 |
| sending, receiving and writing: the member's time in the kernel | 11 | 13 | 19 |
| interrupts and other programs, such as a network's tunnels | 8.8 | 20 | 27 |
| waiting for the disk | 2.5 | 3.8 | 10 |
| waiting for its host | 8.1 | 24 | 53 |
| idle, waiting for edits | 25 | 34 | 50 |

| a member's costs | the median member | the 90th percentile | the most |
| --- | --- | --- | --- |
| µs an edit | 20 | 24 | 28 |
| bytes written to the disk, an edit | 171 | 185 | 205 |
| bytes received, an edit | 52 | 52 | 52 |
| % of edits received twice | 0.62 | 0.77 | 1.1 |
| Mbit/s sent | 11 | 15 | 18 |
| wakeups a second | 2,363 | 3,117 | 5,519 |

### Why the last were last

Each edit has the first cause that fits the readings of its last member, taken while that was late.

| cause | % of the slowest tenth of edits | % of the slowest 1% |
| --- | --- | --- |
| a fault: the save failed, or a member never showed it | 28 | 100 |
| waiting for its writer or relays: most of its extra delay was at half of the members too | 0 | 0 |
| a fault: the member had come back within 30 s | 0 | 0 |
| a slower machine: its host paused it for half of the delay, or took a fifth of its core | 72 | 0 |
| more work: its core was 90% full, with twice the median's saves or bytes sent | 0 | 0 |
| a slower machine: its core was 90% full, with the usual work | 0 | 0 |
| its disk: the core waited for that a fifth of the time | 0 | 0 |
| waiting for others: it had core to spare, so a lost packet, a linger or a relay | 0 | 0 |

| member | last for, % of that tenth | its typical ms | its p99 | its saves a second | % of its core: its own | others' | its host's | idle | longest pause, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d507 | 72 | 62,846 | 355,646 | 59 | 50 | 6.5 | 41 | 0.69 | 122 |
| d429 | 15 | 670 | never | 13 | 51 | 18 | 30 | 0.20 | 67 |
| d494 | 13 | 158 | never | 79 | 51 | 17 | 19 | 9.7 | 57 |

### Returns

| current again after, s | members | half | 90% | the last | what the line needs | its offline edits are everywhere after |
| --- | --- | --- | --- | --- | --- | --- |
| down for 20 s, from second 270 | 60 | 15 | 40 | never | 2.1 |  |
| cut off for 92 s, from second 40 | 12 | 38 | 102 | 228 | 11 | 29 |
| cut off for 301 s, from second 40 | 6 | never | never | never | 34 | 97 |
| cut off for 881 s, from second 40 | 6 | never | never | never | 157 | never |

The cuts were dated by the probes. What the line needs is the missed edits at the live stream's size, over what that stream leaves of 100 Mbit/s.

### The rising load

The first row is the main job, and each later step lasted 20 s. A save that a crew could not begin within 10 s was given up, and counts as never shown.

| offered, edits a second | saved | applied by the mean member | over the most | % received twice | its % of a core | half have an edit after, typical ms | the last, p99 | behind at the end, s: half | the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25,000 | 24,936 | 24,552 | 0.53 | 0.61 | 51 | 121 | never | 0.11 | 335 |
| 50,000 | 49,993 | 46,593 | 1 | 1.9 | 74 | 174 | never | 0.74 | 180 |
| 75,000 | 74,921 | 44,747 | 0.96 | 0.54 | 80 | 6,573 | never | 7.5 | 137 |
| 100,000 | 99,837 | 29,767 | 0.64 | 0.61 | 82 | 71,921 | never | 19 | 121 |
| 200,000 | 190,868 | 18,455 | 0.40 | 2.4 | 83 | 267,761 | never | 26 | 79 |
| 400,000 | 316,220 | 10,606 | 0.23 | 8.2 | 84 | never | never | 28 | 55 |

**The knee** is at or above 25,000 edits a second: the last step at which the mean member applied 95% of what was offered.
A step counts as an overload if it offered more than the 46,593 that were ever applied.

The load then fell to 25,000, for 120 s. The mean member had 12,686,075 edits to make up. At the most that it had applied, its spare capacity needed 588 s for those.

| under a second behind, s after the surge | half | 90% | the last |
| --- | --- | --- | --- |
| for the first time | never | never | never |
| from then until the end | never | never | never |

| s after the surge | behind, in s of the load: half | 90% | the last | applied by the mean member | % received twice | its % of a core | Mbit/s received | p99 at the last member in reach, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 496 | 528 | 928 | 24,627 | 11 | 86 | 18 | never |
| 20 | 498 | 532 | 942 | 28,758 | 12 | 86 | 22 | never |
| 30 | 498 | 529 | 951 | 27,048 | 8.6 | 86 | 21 | never |
| 40 | 499 | 528 | 958 | 24,685 | 11 | 85 | 20 | never |
| 50 | 500 | 527 | 962 | 24,356 | 12 | 85 | 20 | never |
| 60 | 499 | 526 | 971 | 26,190 | 11 | 86 | 21 | never |
| 70 | 498 | 528 | 979 | 27,644 | 8.7 | 86 | 21 | never |
| 80 | 498 | 527 | 986 | 28,048 | 7.4 | 87 | 21 | never |
| 90 | 497 | 527 | 995 | 26,445 | 6.2 | 86 | 20 | never |
| 100 | 497 | 527 | 1,004 | 25,811 | 5.4 | 84 | 19 | never |
| 110 | 497 | 529 | 1,012 | 26,576 | 4.6 | 85 | 20 | never |
| 120 | 496 | 530 | 1,019 | 28,121 | 4.1 | 86 | 21 | never |

### The split

The probes saw 100 machines apart from the others for 151 s, from second 770. When it began, the last member was 1,047 s behind. The load went on for 118 s after the heal.
The median member then lacked 15,169,190 edits, which its line carries in 70 s. 576 members took a state delta, which shows that the split outlasted their peers' logs.

| under a second behind, s after the heal | half | 90% | the last |
| --- | --- | --- | --- |
| for the first time | never | never | never |
| from then until the end | never | never | never |

| s after the heal | behind, in s of the load: half | 90% | the last | applied by the mean member | % received twice | its % of a core | Mbit/s received | p99 at the last member in reach, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 613 | 693 | 1,207 | 1,916 | 0.00 | 81 | 8.7 | never |
| 20 | 618 | 702 | 1,217 | 12,129 | 0.01 | 77 | 16 | never |
| 30 | 618 | 710 | 1,227 | 11,313 | 0.00 | 77 | 17 | never |
| 40 | 623 | 720 | 1,237 | 5,640 | 0.03 | 77 | 16 | never |
| 50 | 628 | 727 | 1,247 | 9,635 | 0.07 | 76 | 16 | never |
| 60 | 632 | 736 | 1,257 | 10,354 | 0.00 | 76 | 16 | never |
| 70 | 640 | 745 | 1,267 | 6,427 | 0.00 | 78 | 15 | never |
| 80 | 648 | 755 | 1,277 | 6,788 | 0.02 | 79 | 16 | never |
| 90 | 654 | 762 | 1,286 | 9,575 | 0.06 | 80 | 15 | never |
| 100 | 662 | 771 | 1,296 | 5,049 | 0.49 | 79 | 15 | never |
| 110 | 671 | 779 | 1,306 | 5,142 | 0.22 | 80 | 16 | never |
| 118 | 678 | 788 | 1,315 | 7,445 | 0.02 | 82 | 17 | never |

### What else happened

- The largest member had 1,108 MiB resident, and a folder of 184 GiB.
- Watches skipped changes 1,304 times, as they do at a state delta. A skipped edit counts as never shown.
- 26,186 of the main job's saves failed, those at dead members included. One said: Get "http://127.0.0.1:7413/v1/docs/wagon/30120111/part/2139": dial tcp 127.0.0.1:7413: connect: connection refused

| condition | stage | members that reported it | for how long at most, s |
| --- | --- | --- | --- |
| `edits_not_leaving` | main-job | 23 | 89 |
| `edits_not_leaving` | recovery | 586 | 66 |
| `edits_not_leaving` | restart | 554 | 21 |
| `edits_not_leaving` | rise | 298 | 29 |
| `edits_not_leaving` | split | 600 | 489 |
| `falling_behind` | main-job | 27 | 327 |
| `falling_behind` | recovery | 600 | 120 |
| `falling_behind` | restart | 579 | 17 |
| `falling_behind` | rise | 599 | 100 |
| `falling_behind` | split | 600 | 233 |
| `hashes_awaited` | restart | 156 | 25 |
| `hashes_awaited` | split | 600 | 504 |
| `index_behind` | main-job | 47 | 420 |
| `index_behind` | recovery | 588 | 120 |
| `index_behind` | restart | 587 | 10 |
| `index_behind` | rise | 582 | 100 |
| `index_behind` | split | 117 | 218 |
| `members_unreachable` | main-job | 600 | 296 |
| `members_unreachable` | restart | 599 | 29 |
| `members_unreachable` | split | 600 | 438 |
| `no_peers` | main-job | 23 | 10 |
| `no_peers` | restart | 14 | 3 |
| `thin_line` | split | 2 | 301 |
| `trimming_waits` | main-job | 600 | 431 |
| `trimming_waits` | recovery | 600 | 120 |
| `trimming_waits` | restart | 600 | 37 |
| `trimming_waits` | rise | 600 | 100 |
| `trimming_waits` | split | 600 | 505 |
