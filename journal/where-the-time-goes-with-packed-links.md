# Where the time goes, with packed links and live state deltas

2027-01-10. In force.

**The questions.** In [the last runs](where-the-time-goes-with-cursors.md), members on slow hosts fell behind without bound, returns were slower than in 3.0, and state deltas followed each other for ever. Now links carry packed batches, work that can wait yields at a starved member, and a member delivers during a state delta.
Among 600 real members, does the slowest keep up? Does the fleet recover under load from a surge, and from a split that outlasts its logs? And is nothing lost? One machine has neither the slow hosts nor the 600 origins' disorder.

## What the run showed

One run of `depot-lab field`, at `b0bbae65`. Only 205 core-hours were left, which is 15 minutes of 200 machines, and filling 40 million documents takes six of those. **So each member had 8 million, and the stages were short.** It cost 191 core-hours.
**The audit is incomplete.** We stopped it after two minutes, to fetch the results. By then 579 members had read back their writes and digested their slices, and nothing of theirs was lost. The other 21 had not finished.

| | 3.0, 40M | with cursors, 8M | this run, 8M | must |
| --- | --- | --- | --- | --- |
| p99 at the last member, ms | 4,046 | never | 3,720 | 300 |
| the limit of that run, ms | 97 | 148 | 134 | |
| typical at the last member, ms | 296 | 167,323 | 779 | 170 |
| all but six: typical; p99 | 204; 845 | 6,802; never | 286; 970 | |
| half of the members, typical | 122 | 123 | 114 | |
| % of the core that the host took: median; 90th percentile | 0.6; 2.1 | 4.2; 21 | 4.3; 16 | |
| µs an edit | 26 | 21 | 18 | 10 |
| bytes received, an edit | 44 | 52 | **144** | |
| thousands applied a second, when offered 50 and 100 | 49; 29 | 43; 39 | 50; 61 | |
| all are live after the surge, s | not seen | not in 130 | 39 | 22 |
| the last is current after 20 s down; a cut of 90 s | 30; 42 | 423; 298 | 26; 65 | 10; 20 |
| current after the split: half; the last | never | not run | 54 s; not in 70 | 45 |

The surges differ: this one lasted 20 s, and the others 60 to 80. This split lasted 51 s, and 3.0's 110.

1. **No member fell behind without bound, and an overload no longer makes the fleet do less.** That is shown only up to twice the knee, and for ten seconds.
2. **The tail is set by members whose hosts take a fifth to a half of their cores.** They fall 2 to 4 s behind, and catch up. The limit allows for a host's pauses, but not for the time that the work then needs. They still had 5 to 16% idle over the run, so cheaper edits are the lever: rows and parity would give them more to do.
3. **An edit took 144 bytes on the wire,** where benchmarks of 29 members had shown 87. That also slows every return: the line now needs 36 s for a cut of 90, and used to need 10.
4. **A split heals under load, but slowly.** Members applied their own half's edits throughout, and half were current after 54 s. A state delta fills the core: one of 37 MB took a member 50 s. All had one clock soon after the load had ended. Each member took its own delta, since sharing came later.
5. **Indexes pay for it.** They wait at a starved member, so 22 refused queries at some time in the main job, and 281 after the surge.

These are the shares of three members' profiles, late in the main job.

| | % of the member's time |
| --- | --- |
| sending: choosing, packing again, TLS and the kernel | 21 |
| the index | 14 |
| flushes and compaction | 13 |
| reading links, and unpacking | 12 |
| delivery | 12 |
| reading suspected conflicts | 7 |
| writing the log | 5 |
| the rest: calls, the protocol's rounds and the runtime | 16 |

**Our mistakes.** The programs were built in the same step that started the machines, the build failed, and we used the rehearsal's. Waiting 45 s for one slow machine's fill cost the time that the audit then lacked.

## The report

**The setting.** 600 members at level 4, on 200 machines (4 x AMD EPYC, 16 GiB, go1.26.8), with seed 403. Each has 8,000,000 records (documents), and the number of indexes is 1. 12 have an edge.
A bare round trip took 63 ms, or 95 at p99, and a bare sync 0.52 ms, or 6.8. Clocks were up to 29 ms apart, which has been corrected. Logs are limited to 1GiB, and to 32MiB for the split. A machine's members share their first tables, and so their cached pages.

**The audit.** **INCOMPLETE: members [28 51 139 167 177 228 251 278 367 377 428 432 442 451 478 494 556 559 566 567 577] were not audited, so their writes are unchecked.** As for the others: Nothing was lost, and no answer was wrong. 579 replicas had one clock, and equal digests of 8,187,743 keys, of which each digested one slice in 16. **The indexes or edges of 215 members were not checked,** in the ten seconds that a stopped run allows.

| figure | measured | target at full size | verdict |
| --- | --- | --- | --- |
| p99 at the last member in reach, ms | 3,720 | 300 | **missed** |
| the same, over the limit | 28 | 2 | **missed** |
| p99 of the worst ten seconds, ms | 4,278 | 1,000 | **missed** |
| typical at the last member, ms | 779 | 170 | **missed** |
| Mbit/s that the mean member sends | 29 | 26 | **missed** |
| the highest step that it held at a p99 of 1 s, edits a second | 0 | 75,000 | **missed** |
| the least applied under overload, over the most at any step | 1 | 0.90 | met |
| % of edits received twice, under overload | 2.9 | 3 | met |
| every member is live again after the surge, and stays so, s | 39 | 22 | **missed** |
| every member is under a second behind after the heal, and stays so, s | never | 60 | **missed** |

### The main job

25,000 edits a second for 125 s, of which 24,697 were saved. The table follows 2,929 edits to every member that was in reach.

| an edit is shown at, ms | typical | slowest 1% | the limit, typical | the limit, slowest 1% |
| --- | --- | --- | --- | --- |
| its own member | 8.1 | 125 | 0.52 | 0.52 |
| the first hop's members | 78 | 197 | 33 | 33 |
| half of the members | 114 | 237 | 64 | 64 |
| 90% | 160 | 318 | 64 | 64 |
| all but six | 286 | 970 | 64 | 70 |
| the last | 779 | 3,720 | 75 | 134 |

**The limit** is two hops of 32 ms and two syncs of 0.52, delayed by the pauses that a real-time probe saw on the writer's core and on each reader's.
It allows nothing for processor time, lost packets or relays' pauses. **The p99 is 28 times the limit.** That of the worst ten seconds, from second 34, is 4,278 ms.

Of the 114 ms until half have an edit, 8.1 are the save and 63 the flight of two hops. That leaves 43 for lingers, beats and queues. The long tail, from 90% to the last, typically adds 619.

| from second | members away | half, typical ms | the last, typical | the last, p99 | its limit | the mean member's % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 12 | 114 | 1,144 | 3,973 | 142 | 43 |
| 21 | 12 | 112 | 630 | 1,099 | 107 | 43 |
| 32 | 12 | 111 | 1,508 | 3,737 | 139 | 42 |
| 43 | 72 | 112 | 2,231 | 4,073 | 124 | 42 |
| 54 | 72 | 108 | 810 | 1,977 | 163 | 42 |
| 65 | 72 | 115 | 1,869 | 3,353 | 144 | 48 |
| 76 | 70 | 118 | 1,623 | 2,720 | 149 | 50 |
| 87 | 15 | 114 | 472 | 1,022 | 131 | 48 |
| 98 | 12 | 117 | 662 | 1,344 | 125 | 50 |
| 109 | 12 | 119 | 1,312 | 3,110 | 130 | 53 |
| 120 | 12 | 114 | 378 | 738 | 100 | 49 |

### Where the cores' time went

These are the 528 members that had no fault in the main job. Each row is ranked by itself.

| % of a member's core | the median member | the 90th percentile | the most |
| --- | --- | --- | --- |
| computing: the member's own code | 35 | 41 | 52 |
| sending, receiving and writing: the member's time in the kernel | 10 | 13 | 17 |
| interrupts and other programs, such as a network's tunnels | 11 | 22 | 28 |
| waiting for the disk | 2.1 | 3.4 | 7.6 |
| waiting for its host | 4.3 | 16 | 54 |
| idle, waiting for edits | 32 | 42 | 49 |

| a member's costs | the median member | the 90th percentile | the most |
| --- | --- | --- | --- |
| µs an edit | 18 | 22 | 27 |
| bytes written to the disk, an edit | 166 | 190 | 216 |
| bytes received, an edit | 144 | 144 | 145 |
| % of edits received twice | 0.63 | 0.81 | 1.6 |
| Mbit/s sent | 30 | 38 | 53 |
| wakeups a second | 1,981 | 2,964 | 4,103 |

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

| member | last for, % of that tenth | its typical ms | its p99 | its saves a second | % of its core: its own | others' | its host's | idle | longest pause, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d404 | 48 | 189 | 3,692 | 33 | 44 | 15 | 33 | 6.0 | 107 |
| d544 | 12 | 168 | 2,615 | 45 | 43 | 15 | 32 | 7.4 | 99 |
| d465 | 12 | 192 | 2,666 | 15 | 40 | 9.3 | 44 | 5.0 | 168 |
| d494 | 11 | 157 | 2,565 | 69 | 48 | 19 | 20 | 9.9 | 28 |
| d265 | 10 | 178 | 2,677 | 56 | 46 | 0 | 47 | 6.5 | 110 |
| d443 | 5.8 | 176 | 2,493 | 39 | 40 | 14 | 30 | 16 | 67 |

### Returns

| current again after, s | members | half | 90% | the last | what the line needs | its offline edits are everywhere after |
| --- | --- | --- | --- | --- | --- | --- |
| down for 20 s, from second 50 | 60 | 8.1 | 13 | 26 | 7.1 |  |
| cut off for 91 s, from second 15 | 12 | 22 | 60 | 65 | 36 | 8.7 |

The cuts were dated by the probes. What the line needs is the missed edits at the live stream's size, over what that stream leaves of 100 Mbit/s.

### The rising load

The first row is the main job, and each later step lasted 10 s. A save that a crew could not begin within 10 s was given up, and counts as never shown.

| offered, edits a second | saved | applied by the mean member | over the most | % received twice | its % of a core | half have an edit after, typical ms | the last, p99 | behind at the end, s: half | the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25,000 | 24,697 | 24,667 | 0.41 | 0.63 | 46 | 114 | 3,720 | 0.12 | 40 |
| 50,000 | 49,923 | 49,878 | 0.82 | 1.9 | 65 | 150 | 7,223 | 0.16 | 16 |
| 100,000 | 99,813 | 60,709 | 1 | 2.9 | 73 | 3,397 | 15,376 | 3.9 | 9.2 |

**The knee** is at or above 50,000 edits a second: the last step at which the mean member applied 95% of what was offered.
A step counts as an overload if it offered more than the 60,709 that were ever applied.

The load then fell to 25,000, for 50 s. The mean member had 388,329 edits to make up. At the most that it had applied, its spare capacity needed 11 s for those.

| under a second behind, s after the surge | half | 90% | the last |
| --- | --- | --- | --- |
| for the first time | 10 | 12 | 26 |
| from then until the end | 10 | 12 | 39 |

| s after the surge | behind, in s of the load: half | 90% | the last | applied by the mean member | % received twice | its % of a core | Mbit/s received | p99 at the last member in reach, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 6.3 | 10 | 29 | 75,891 | 0.70 | 72 | 47 | 13,212 |
| 10 | 0.74 | 2.9 | 22 | 49,345 | 3.1 | 70 | 44 | 10,512 |
| 15 | 0.14 | 0.19 | 8.0 | 28,866 | 2.0 | 65 | 35 | 7,680 |
| 20 | 0.12 | 0.16 | 4.8 | 25,188 | 0.39 | 64 | 30 | 5,305 |
| 25 | 0.12 | 0.17 | 1.3 | 24,922 | 0.29 | 63 | 30 | 2,771 |
| 30 | 0.12 | 0.18 | 1.1 | 24,837 | 0.38 | 62 | 30 | 2,991 |
| 35 | 0.12 | 0.16 | 2.4 | 25,174 | 0.39 | 60 | 31 | 3,323 |
| 40 | 0.12 | 0.16 | 0.51 | 24,947 | 0.46 | 59 | 30 | 1,660 |
| 45 | 0.12 | 0.16 | 0.42 | 25,048 | 0.44 | 57 | 30 | 930 |
| 50 | 0.12 | 0.17 | 0.90 | 25,001 | 0.39 | 56 | 30 | 1,135 |

### The split

The probes saw 100 machines apart from the others for 51 s, from second 234. When it began, the last member was 2.8 s behind. The load went on for 70 s after the heal.
The median member then lacked 616,649 edits, which its line carries in 9.9 s. 600 members took a state delta, which shows that the split outlasted their peers' logs.

| under a second behind, s after the heal | half | 90% | the last |
| --- | --- | --- | --- |
| for the first time | 54 | never | never |
| from then until the end | 54 | never | never |

| s after the heal | behind, in s of the load: half | 90% | the last | applied by the mean member | % received twice | its % of a core | Mbit/s received | p99 at the last member in reach, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 29 | 29 | 31 | 11,095 | 10 | 78 | 20 | 11,681 |
| 12 | 32 | 32 | 34 | 12,838 | 7.0 | 85 | 22 | 31,102 |
| 18 | 35 | 35 | 39 | 12,580 | 3.0 | 87 | 20 | 55,570 |
| 24 | 38 | 38 | 44 | 14,753 | 2.1 | 87 | 20 | never |
| 30 | 40 | 42 | 49 | 33,801 | 2.4 | 87 | 19 | never |
| 36 | 43 | 45 | 54 | 50,450 | 2.7 | 85 | 18 | never |
| 42 | 15 | 50 | 59 | 48,024 | 2.0 | 83 | 17 | never |
| 48 | 5.8 | 54 | 65 | 47,205 | 1.4 | 81 | 15 | never |
| 54 | 0.91 | 59 | 71 | 42,146 | 1.1 | 79 | 15 | never |
| 60 | 0.23 | 63 | 77 | 40,435 | 1.2 | 79 | 15 | never |
| 66 | 0.15 | 31 | 83 | 38,977 | 1.3 | 78 | 15 | never |
| 70 | 0.14 | 20 | 86 | 35,826 | 0.72 | 80 | 15 | never |

### What else happened

- The largest member had 1,067 MiB resident, and a folder of 11 GiB.
- Watches skipped changes 602 times, as they do at a state delta. A skipped edit counts as never shown.
- 34,596 of the main job's saves failed, those at dead members included. One said: Get "http://127.0.0.1:7413/v1/docs/wagon/02110746/part/0010": dial tcp 127.0.0.1:7413: connect: connection refused

| condition | stage | members that reported it | for how long at most, s |
| --- | --- | --- | --- |
| `edits_not_leaving` | main-job | 12 | 27 |
| `falling_behind` | recovery | 79 | 11 |
| `falling_behind` | split | 6 | 11 |
| `hashes_awaited` | split | 103 | 67 |
| `index_behind` | main-job | 22 | 76 |
| `index_behind` | recovery | 281 | 50 |
| `index_behind` | restart | 284 | 5 |
| `index_behind` | rise | 18 | 20 |
| `index_behind` | split | 1 | 8 |
| `index_failing` | split | 1 | 1 |
| `members_unreachable` | main-job | 600 | 86 |
| `members_unreachable` | restart | 598 | 14 |
| `members_unreachable` | split | 600 | 44 |
| `no_peers` | main-job | 12 | 13 |
| `no_peers` | restart | 2 | 1 |
| `trimming_waits` | main-job | 600 | 136 |
| `trimming_waits` | recovery | 597 | 50 |
| `trimming_waits` | restart | 598 | 19 |
| `trimming_waits` | rise | 597 | 20 |
| `trimming_waits` | split | 600 | 227 |
