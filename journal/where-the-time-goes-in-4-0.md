# Where the time goes in release 4.0

2027-01-10. In force.

**The questions.** [The run with 40 million documents](where-the-time-goes-at-40-million.md) found four faults, and members that were short of their cores still did all of their work. Each has since had a cure that was timed only on one machine, or in the model.
What do those gain among 600 real members, with the cuts and kills of [release 3.0's run](where-the-time-goes-in-3-0.md)? What sets the tail now? And is nothing lost?

## What the run showed

One run of `depot-lab field`, at `7dfd797b`. It cost 441 core-hours. The release has only fixes to files, reports and expiry since, and changes to the lab and the guides.

    depot-lab field found kit --hosts 'rack%d' --machines 200 --seed 503 --values documents --indexes 3 --edges 12 \
        --rise 2,4 --step 15s --recovery 75s --lead 20s --split 80s --split-log-limit 48MiB --healed 140s

**All 600 members were audited, and nothing was lost.** The budget then left 80 s to compare indexes and edges with the records, and **only seven members finished that.**

| | 3.0, one index | before the cures | **4.0** | must |
| --- | --- | --- | --- | --- |
| **p99 at the last member, ms** | 4,046 | 6,232 | **15,794** | 300 |
| the limit of that run, ms | 97 | 125 | 145 | |
| typical at the last member, ms | 296 | 1,665 | 307 | 170 |
| all but six: typical; p99 | 204; 845 | 365; 1,739 | 195; 652 | |
| half of the members: typical; p99 | 122; 205 | 120; 329 | 105; 195 | |
| its own member, p99 | 74 | 207 | 72 | |
| % of the core that the host took: median; 90th percentile | 0.6; 2.1 | 6.9; 19 | 3.4; 9.7 | |
| µs an edit | 26 | 21 | 17 | 10 |
| bytes received, an edit | 44 | 71 | 67 | |
| thousands applied a second, when offered 50 and 100 | 49; 29 | 49; 61 | 50; 88 | |
| live after the surge, s: 90%; the last | not seen | 24; not in 60 | 6; not in 75 | 6 |
| the last is current after 20 s down | 30 | 48 | 33 | 10 |
| after a cut of 90 s; of 300 | 42; 101 | 88; not run | 37; 92 | 20; 58 |
| current after the split, s: half; 90%; the last | never | not in 100 | 95; 120; not in 131 | 45 |

**The main job's target is missed, and its figure is worse than 3.0's.** The three runs had different hosts, and the middle one had the most crowded. So the columns do not say what the cures gained: their own entries have those figures.

1. **Two machines set the p99.** From second 420 their hosts took about two thirds of their cores, and up to 85%. Until second 410, the p99 of each 39 s was between 462 and 2,060 ms, so the target was missed even then.
2. **No disk made a member last,** though a bare sync took up to 668 ms at the slowest member. Whether that is [the cure](a-disk-that-stalls.md) or better disks, one run cannot say.
3. **The fleet recovers from a split under load, at half of the speed that it must.** Its first shared state delta was given up after 8 to 15 s at the members whose logs we read, with "that snapshot is gone". We did not find why. No member said `hashes_awaited`.
4. **Indexes still pay.** 133 members refused queries at some time in the main job, one of them for 420 s. The machines allowed only 20,000 open files, where the packaged unit gives 65,536, and the indexes of up to 36 members failed for the lack of those.

## What stands in the way

This is d551, ten seconds at a time. Its neighbours on that machine, and d466 on the other, were much the same.

| from second | 390 | 400 | 410 | 420 | 430 | 440 | 450 | 460 | 470 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| % that its host took | 4 | 24 | 50 | 70 | 74 | 83 | 76 | 49 | 68 |
| % that the core ran anything | 80 | 60 | 39 | 27 | 24 | 14 | 22 | 47 | 28 |
| thousands of edits applied a second | 25 | 25 | 25 | 22 | 20 | 7.2 | 13 | 62 | 22 |
| kB sent a second | 1,909 | 595 | 130 | 110 | 116 | 118 | 109 | 139 | 162 |
| wakeups a second | 3,672 | 2,266 | 1,237 | 587 | 440 | 283 | 487 | 1,030 | 647 |

It [shed its relaying](short-of-a-core.md) as soon as the host took a quarter, and kept up with half of its core gone. With less than three tenths it fell behind.
At its best it applied 62,000 edits a second in 47% of a core, which is 7.6 µs each with the tunnel. To keep up in 14% it would need 5.6, and it then took 19, probably because its crews' calls and its links cost the same however few edits it applies.
**So on such hosts the p99 needs an edit at about 3 µs, and fixed costs of a few hundredths of a core.** [No tuning of this design](what-a-slow-member-spends.md) comes near that. The limit allows for a host's pauses, and not for the work that must be done between them.

Even all but six members have a p99 of 652 ms, and 90% have 279. [The model](hiding-lost-packets.md) puts the plane at 250 ms on quiet hosts, for its lost packets and third hops, and what would hide those costs more than slow hosts can spare.

**Our mistake.** The audit took 7.5 minutes, and the check of indexes comes after every member's audit. It should run beside it.

## The report

**The setting.** 600 members at level 4, on 200 machines (4 x AMD EPYC, 16 GiB, go1.26.8), with seed 503. Each has 40,000,000 records (documents), and the number of indexes is 3. 12 have an edge.
A bare round trip took 61 ms, or 93 at p99, and a bare sync 0.45 ms, or 4.9. Clocks were up to 60 ms apart, which has been corrected. Logs are limited to 1GiB, and to 48MiB for the split. A machine's members share their first tables, and so their cached pages.

**The audit.** Nothing was lost, and no answer was wrong. 600 replicas had one clock, and equal digests of 40,241,713 keys, of which each digested one slice in 16. **The indexes or edges of 593 members were not checked.** One said: check the index on odometer: context canceled.

| figure | measured | target at full size | verdict |
| --- | --- | --- | --- |
| p99 at the last member in reach, ms | 15,794 | 300 | **missed** |
| the same, over the limit | 109 | 2 | **missed** |
| p99 of the worst ten seconds, ms | 17,394 | 1,000 | **missed** |
| typical at the last member, ms | 307 | 170 | **missed** |
| Mbit/s that the mean member sends | 14 | 26 | met |
| the highest step that it held at a p99 of 1 s, edits a second | 0 | 75,000 | **missed** |
| the least applied under overload, over the most at any step | 1 | 0.90 | met |
| % of edits received twice, under overload | 2.9 | 3 | met |
| every member is live again after the surge, and stays so, s | never | 6.0 | **missed** |
| every member is under a second behind after the heal, and stays so, s | never | 60 | **missed** |

### The main job

25,000 edits a second for 460 s, of which 24,937 were saved. The table follows 10,910 edits to every member that was in reach.

| an edit is shown at, ms | typical | slowest 1% | the limit, typical | the limit, slowest 1% |
| --- | --- | --- | --- | --- |
| its own member | 5.9 | 72 | 0.45 | 0.45 |
| the first hop's members | 67 | 151 | 31 | 31 |
| half of the members | 105 | 195 | 62 | 62 |
| 90% | 135 | 279 | 62 | 62 |
| all but six | 195 | 652 | 62 | 65 |
| the last | 307 | 15,794 | 68 | 145 |

**The limit** is two hops of 31 ms and two syncs of 0.45, delayed by the pauses that a real-time probe saw on the writer's core and on each reader's.
It allows nothing for processor time, lost packets or relays' pauses. **The p99 is 109 times the limit.** That of the worst ten seconds, from second 437, is 17,394 ms.

Of the 105 ms until half have an edit, 5.9 are the save and 61 the flight of two hops. That leaves 38 for lingers, beats and queues. The long tail, from 90% to the last, typically adds 172.

| from second | members away | half, typical ms | the last, typical | the last, p99 | its limit | the mean member's % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 24 | 106 | 365 | 786 | 118 | 40 |
| 59 | 24 | 106 | 343 | 1,277 | 142 | 39 |
| 98 | 24 | 105 | 277 | 689 | 104 | 43 |
| 137 | 24 | 104 | 295 | 774 | 115 | 46 |
| 176 | 12 | 102 | 246 | 463 | 94 | 44 |
| 215 | 12 | 102 | 237 | 634 | 103 | 45 |
| 254 | 72 | 101 | 217 | 462 | 92 | 43 |
| 293 | 72 | 105 | 306 | 1,042 | 129 | 48 |
| 332 | 12 | 111 | 352 | 2,060 | 107 | 56 |
| 371 | 12 | 106 | 261 | 666 | 116 | 54 |
| 410 | 7 | 105 | 2,784 | 16,998 | 220 | 50 |
| 449 | 0 | 106 | 12,552 | 16,157 | 177 | 51 |

### Where the cores' time went

These are the 516 members that had no fault in the main job. Each row is ranked by itself.

| % of a member's core | the median member | the 90th percentile | the most |
| --- | --- | --- | --- |
| computing: the member's own code | 34 | 43 | 56 |
| sending, receiving and writing: the member's time in the kernel | 10 | 16 | 23 |
| interrupts and other programs, such as a network's tunnels | 10 | 20 | 26 |
| waiting for the disk | 2.3 | 3.2 | 4.8 |
| waiting for its host | 3.4 | 9.7 | 36 |
| idle, waiting for edits | 35 | 43 | 50 |

| a member's costs | the median member | the 90th percentile | the most |
| --- | --- | --- | --- |
| µs an edit | 17 | 24 | 30 |
| bytes written to the disk, an edit | 251 | 285 | 451 |
| bytes received, an edit | 67 | 68 | 68 |
| % of edits received twice | 0.37 | 0.43 | 0.90 |
| Mbit/s sent | 14 | 18 | 24 |
| wakeups a second | 2,700 | 3,705 | 6,546 |

### Why the last were last

Each edit has the first cause that fits the readings of its last member, taken while that was late.

| cause | % of the slowest tenth of edits | % of the slowest 1% |
| --- | --- | --- |
| a fault: the save failed, or a member never showed it | 0 | 0 |
| waiting for its writer or relays: most of its extra delay was at half of the members too | 0 | 0 |
| a fault: the member had come back within 30 s | 0 | 0 |
| a slower machine: its host paused it for half of the delay, or took a fifth of its core | 100 | 100 |
| more work: its core was 90% full, with twice the median's saves or bytes sent | 0 | 0 |
| a slower machine: its core was 90% full, with the usual work | 0 | 0 |
| its disk: the core waited for that a fifth of the time | 0 | 0 |
| waiting for others: it had core to spare, so a lost packet, a linger or a relay | 0 | 0 |

| member | last for, % of that tenth | its typical ms | its p99 | its saves a second | % of its core: its own | others' | its host's | idle | longest pause, ms | slowest bare sync, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d466 | 76 | 139 | 15,347 | 112 | 45 | 10 | 28 | 15 | 198 | 668 |
| d551 | 20 | 130 | 14,850 | 20 | 39 | 12 | 29 | 19 | 187 | 285 |
| d151 | 4.0 | 129 | 14,366 | 39 | 44 | 1.5 | 30 | 22 | 190 | 285 |
| d351 | 0.27 | 121 | 10,139 | 32 | 44 | 2.6 | 29 | 22 | 258 | 285 |

### Returns

| current again after, s | members | half | 90% | the last | what the line needs | its offline edits are everywhere after |
| --- | --- | --- | --- | --- | --- | --- |
| down for 20 s, from second 270 | 60 | 7.3 | 11 | 33 | 2.8 |  |
| cut off for 90 s, from second 40 | 12 | 17 | 23 | 37 | 14 | 7.1 |
| cut off for 310 s, from second 39 | 12 | 60 | 88 | 92 | 48 | 11 |

The cuts were dated by the probes. What the line needs is the missed edits at the live stream's size, over what that stream leaves of 100 Mbit/s.

### The rising load

The first row is the main job, and each later step lasted 15 s. A save that a crew could not begin within 10 s was given up, and counts as never shown.

| offered, edits a second | saved | applied by the mean member | over the most | % received twice | its % of a core | half have an edit after, typical ms | the last, p99 | behind at the end, s: half | the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25,000 | 24,937 | 24,936 | 0.28 | 0.37 | 46 | 105 | 15,794 | 0.11 | 12 |
| 50,000 | 50,012 | 49,938 | 0.57 | 0.33 | 63 | 116 | 26,302 | 0.12 | 14 |
| 100,000 | 99,903 | 88,062 | 1 | 2.9 | 71 | 931 | 45,353 | 1.5 | 19 |

**The knee** is at or above 50,000 edits a second: the last step at which the mean member applied 95% of what was offered.
A step counts as an overload if it offered more than the 88,062 that were ever applied.

The load then fell to 25,000, for 75 s. The mean member had 189,657 edits to make up. At the most that it had applied, its spare capacity needed 3.0 s for those.

| under a second behind, s after the surge | half | 90% | the last |
| --- | --- | --- | --- |
| for the first time | 4 | 6 | never |
| from then until the end | 4 | 6 | never |

| s after the surge | behind, in s of the load: half | 90% | the last | applied by the mean member | % received twice | its % of a core | Mbit/s received | p99 at the last member in reach, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 0.20 | 0.26 | 70 | 49,887 | 1.6 | 68 | 30 | 44,434 |
| 14 | 0.13 | 0.17 | 57 | 25,604 | 0.56 | 69 | 15 | 41,127 |
| 21 | 0.11 | 0.15 | 54 | 25,149 | 0.30 | 67 | 14 | 36,598 |
| 28 | 0.11 | 0.15 | 52 | 25,135 | 0.20 | 62 | 15 | 33,172 |
| 35 | 0.10 | 0.14 | 49 | 25,167 | 0.14 | 59 | 14 | 28,252 |
| 42 | 0.11 | 0.14 | 48 | 24,989 | 0.16 | 58 | 14 | 23,663 |
| 49 | 0.11 | 0.16 | 40 | 25,130 | 0.21 | 57 | 14 | 18,115 |
| 56 | 0.11 | 0.15 | 29 | 25,119 | 0.16 | 56 | 14 | 12,848 |
| 63 | 0.11 | 0.15 | 11 | 25,135 | 0.16 | 55 | 14 | 8,205 |
| 70 | 0.11 | 0.15 | 3.6 | 25,083 | 0.23 | 55 | 14 | 6,772 |
| 75 | 0.11 | 0.14 | 1.6 | 25,044 | 0.14 | 53 | 14 | 4,173 |

### The split

The probes saw 100 machines apart from the others for 80 s, from second 653. When it began, the last member was 0.32 s behind. The load went on for 131 s after the heal.
The median member then lacked 946,431 edits, which its line carries in 5.9 s. 600 members took a state delta, which shows that the split outlasted their peers' logs.

| under a second behind, s after the heal | half | 90% | the last |
| --- | --- | --- | --- |
| for the first time | 95 | 120 | never |
| from then until the end | 96 | 120 | never |

| s after the heal | behind, in s of the load: half | 90% | the last | applied by the mean member | % received twice | its % of a core | Mbit/s received | p99 at the last member in reach, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | 47 | 50 | 51 | 8,892 | 1.8 | 64 | 15 | never |
| 22 | 52 | 53 | 55 | 14,783 | 0.75 | 75 | 26 | never |
| 33 | 56 | 59 | 59 | 12,740 | 0.31 | 78 | 23 | never |
| 44 | 59 | 65 | 65 | 12,557 | 0.06 | 76 | 21 | never |
| 55 | 65 | 71 | 71 | 12,494 | 0.09 | 75 | 21 | never |
| 66 | 73 | 76 | 77 | 65,603 | 0.42 | 77 | 17 | never |
| 77 | 82 | 82 | 83 | 31,784 | 0.73 | 77 | 17 | never |
| 88 | 31 | 89 | 93 | 28,912 | 0.56 | 77 | 17 | never |
| 99 | 0.23 | 95 | 104 | 24,308 | 0.41 | 79 | 17 | never |
| 110 | 0.18 | 33 | 115 | 103,925 | 0.39 | 84 | 16 | never |
| 121 | 0.13 | 0.26 | 115 | 36,558 | 0.34 | 84 | 15 | never |
| 131 | 0.11 | 0.16 | 125 | 28,017 | 0.24 | 83 | 15 | never |

### What else happened

- The largest member had 1,200 MiB resident, and a folder of 8.7 GiB.
- Watches skipped changes 602 times, as they do at a state delta. A skipped edit counts as never shown.
- 28,165 of the main job's saves failed, those at dead members included. One said: Get "http://127.0.0.1:7413/v1/docs/wagon/20200506/part/0023": dial tcp 127.0.0.1:7413: connect: connection refused

| condition | stage | members that reported it | for how long at most, s |
| --- | --- | --- | --- |
| `edits_not_leaving` | main-job | 24 | 86 |
| `falling_behind` | main-job | 3 | 19 |
| `falling_behind` | recovery | 6 | 11 |
| `falling_behind` | rise | 1 | 3 |
| `falling_behind` | split | 52 | 43 |
| `index_behind` | main-job | 133 | 420 |
| `index_behind` | recovery | 250 | 75 |
| `index_behind` | restart | 128 | 10 |
| `index_behind` | rise | 82 | 30 |
| `index_behind` | split | 10 | 70 |
| `index_failing` | main-job | 10 | 98 |
| `index_failing` | recovery | 13 | 75 |
| `index_failing` | restart | 12 | 37 |
| `index_failing` | rise | 7 | 30 |
| `index_failing` | split | 36 | 104 |
| `members_unreachable` | main-job | 600 | 305 |
| `members_unreachable` | restart | 599 | 18 |
| `members_unreachable` | split | 600 | 74 |
| `no_peers` | main-job | 24 | 13 |
| `no_peers` | restart | 6 | 1 |
| `trimming_waits` | main-job | 600 | 463 |
| `trimming_waits` | recovery | 599 | 75 |
| `trimming_waits` | restart | 600 | 39 |
| `trimming_waits` | rise | 521 | 30 |
| `trimming_waits` | split | 600 | 334 |
