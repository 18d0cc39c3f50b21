# Where the time goes, with 40 million documents and three indexes

2027-01-10. In force.

**The questions.** Release 4.0 has never run among 600 members with 40 million documents, or with three indexes, and [its last run](where-the-time-goes-with-packed-links.md) was not audited whole.
What does the full store change? Is an edit back to about 55 bytes on the wire? What do the members on slow hosts spend their cores on, while they are late? Does a shared state delta shorten a split?
And do [twins or rows](hiding-lost-packets.md), which were only modelled at this size, beat the plane on real hosts? One machine has neither the slow hosts nor the 600 origins' disorder.

## What the run showed

One run of `depot-lab field`, at `890b8502`. With three short runs of [the plane, twins and rows](hiding-lost-packets.md#on-600-real-members) it cost 539 core-hours.

    depot-lab field found kit --hosts 'rack%d' --machines 200 --seed 501 --values documents --indexes 3 --edges 12 --duration 200s --cuts 90s \
        --kill-at 140s --rise 2,4 --step 15s --recovery 60s --lead 20s --split 80s --split-log-limit 48MiB --healed 100s

**The audit is incomplete.** We stopped it after eight minutes, to keep enough of the budget for the release's run. 586 members had finished, and nothing of theirs was lost. **No index was checked:** they were being built again, and we dropped them to give the audit the cores.

| | 3.0, one index | 8M documents, one index | this run | must |
| --- | --- | --- | --- | --- |
| p99 at the last member, ms | 4,046 | 3,720 | **6,232** | 300 |
| the limit of that run, ms | 97 | 134 | 125 | |
| typical at the last member, ms | 296 | 779 | 1,665 | 170 |
| all but six: typical; p99 | 204; 845 | 286; 970 | 365; 1,739 | |
| % of the core that the host took: median; 90th percentile | 0.6; 2.1 | 4.3; 16 | 6.9; 19 | |
| µs an edit | 26 | 18 | 21 | 10 |
| bytes received, an edit | 44 | 144 | 71 | |
| the last is current after 20 s down; a cut of 90 s | 30; 42 | 26; 65 | 48; 88 | 10; 20 |
| current after the split: half | never | 54 s | not in 100 s | 45 for all |

The full store showed four faults that 8 million documents had hidden.

1. **A slow disk costs far more than its syncs.** Members that waited for their disks were last for 98% of the slowest edits. They were usually on time, and then 3 to 6 s late, while a bare sync on their machines took at most 1.4 s. An edit is shown only once it is synced, so that no reader sees a member go backwards, but that needs two syncs at most.
2. **A state delta is taken more slowly than the records change.** A typical member took 74 s for a million documents, or 15,000 a second. One slow member took three deltas in turn, of 79, 104 and 165 MB, and became current only after the load had ended.
3. **Indexes fell behind beside an idle fifth of the core.** 192 members refused queries at some time in the main job, and all did after the surge. The restart with small logs then dropped the edits that their indexes lacked, so those were built again from nothing.
4. **The split left folders in escrow** at 564 members, which said `hashes_awaited` until the end.

Slow hosts were last for a quarter of the slowest tenth. About 30 members lost 25 to 58% of their cores throughout, and still spent as much as the others.
In 15 profiles of those, links and delivery took 35%, the indexes 11, calls 10, flushes 9 and sending 9. System calls were 17% of all.

**Our mistakes.** The audit asked for a digest of 100,000 keys at a time. At twelve members such a call outlasted the client's 30 s, and the audit began again. It now asks for 10,000.

## The report

**The setting.** 600 members at level 4, on 200 machines (4 x AMD EPYC, 16 GiB, go1.26.8), with seed 501. Each has 40,000,000 records (documents), and the number of indexes is 3. 12 have an edge.
A bare round trip took 64 ms, or 125 at p99, and a bare sync 0.64 ms, or 14. Clocks were up to 49 ms apart, which has been corrected. Logs are limited to 1GiB, and to 48MiB for the split. A machine's members share their first tables, and so their cached pages.

**The audit.** **INCOMPLETE: members [84 187 387 396 413 432 435 478 481 506 546 562 587 591] were not audited, so their writes are unchecked.** As for the others: Nothing was lost, and no answer was wrong. 586 replicas had one clock, and equal digests of 40,107,431 keys, of which each digested one slice in 16. **The indexes or edges of 586 members were not checked.** One said: check the index on odometer: there is no such index (not_found).

| figure | measured | target at full size | verdict |
| --- | --- | --- | --- |
| p99 at the last member in reach, ms | 6,232 | 300 | **missed** |
| the same, over the limit | 50 | 2 | **missed** |
| p99 of the worst ten seconds, ms | 7,055 | 1,000 | **missed** |
| typical at the last member, ms | 1,665 | 170 | **missed** |
| Mbit/s that the mean member sends | 15 | 26 | met |
| the highest step that it held at a p99 of 1 s, edits a second | 0 | 75,000 | **missed** |
| the least applied under overload, over the most at any step | 1 | 0.90 | met |
| % of edits received twice, under overload | 1.9 | 3 | met |
| every member is live again after the surge, and stays so, s | never | 32 | **missed** |
| every member is under a second behind after the heal, and stays so, s | never | 60 | **missed** |

### The main job

25,000 edits a second for 200 s, of which 24,751 were saved. The table follows 4,713 edits to every member that was in reach.

| an edit is shown at, ms | typical | slowest 1% | the limit, typical | the limit, slowest 1% |
| --- | --- | --- | --- | --- |
| its own member | 12 | 207 | 0.64 | 0.64 |
| the first hop's members | 87 | 288 | 33 | 33 |
| half of the members | 120 | 329 | 65 | 65 |
| 90% | 177 | 390 | 65 | 65 |
| all but six | 365 | 1,739 | 65 | 69 |
| the last | 1,665 | 6,232 | 76 | 125 |

**The limit** is two hops of 32 ms and two syncs of 0.64, delayed by the pauses that a real-time probe saw on the writer's core and on each reader's.
It allows nothing for processor time, lost packets or relays' pauses. **The p99 is 50 times the limit.** That of the worst ten seconds, from second 131, is 7,055 ms.

Of the 120 ms until half have an edit, 12 are the save and 64 the flight of two hops. That leaves 45 for lingers, beats and queues. The long tail, from 90% to the last, typically adds 1,487.

| from second | members away | half, typical ms | the last, typical | the last, p99 | its limit | the mean member's % of a core |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | 9 | 118 | 1,993 | 4,159 | 119 | 48 |
| 37 | 18 | 120 | 1,596 | 2,724 | 120 | 49 |
| 54 | 18 | 118 | 1,572 | 3,462 | 108 | 49 |
| 71 | 18 | 118 | 545 | 1,617 | 129 | 48 |
| 88 | 16 | 118 | 625 | 2,156 | 121 | 48 |
| 105 | 16 | 120 | 778 | 1,784 | 120 | 49 |
| 122 | 16 | 131 | 2,084 | 6,776 | 115 | 56 |
| 139 | 76 | 121 | 4,084 | 6,739 | 133 | 57 |
| 156 | 71 | 125 | 2,780 | 5,237 | 131 | 59 |
| 173 | 46 | 122 | 2,117 | 3,679 | 145 | 57 |
| 190 | 9 | 120 | 2,458 | 4,158 | 132 | 55 |
| 207 | 4 | 117 | 1,516 | 3,650 | 128 | 53 |

### Where the cores' time went

These are the 522 members that had no fault in the main job. Each row is ranked by itself.

| % of a member's core | the median member | the 90th percentile | the most |
| --- | --- | --- | --- |
| computing: the member's own code | 40 | 47 | 56 |
| sending, receiving and writing: the member's time in the kernel | 11 | 15 | 21 |
| interrupts and other programs, such as a network's tunnels | 10 | 23 | 33 |
| waiting for the disk | 2.6 | 4.2 | 29 |
| waiting for its host | 6.9 | 19 | 58 |
| idle, waiting for edits | 23 | 34 | 44 |

| a member's costs | the median member | the 90th percentile | the most |
| --- | --- | --- | --- |
| µs an edit | 21 | 25 | 31 |
| bytes written to the disk, an edit | 235 | 263 | 308 |
| bytes received, an edit | 71 | 72 | 72 |
| % of edits received twice | 0.99 | 1.3 | 1.8 |
| Mbit/s sent | 15 | 19 | 23 |
| wakeups a second | 2,399 | 3,250 | 7,456 |

### Why the last were last

Each edit has the first cause that fits the readings of its last member, taken while that was late.

| cause | % of the slowest tenth of edits | % of the slowest 1% |
| --- | --- | --- |
| a fault: the save failed, or a member never showed it | 0 | 0 |
| waiting for its writer or relays: most of its extra delay was at half of the members too | 0.42 | 2.1 |
| a fault: the member had come back within 30 s | 0.64 | 0 |
| a slower machine: its host paused it for half of the delay, or took a fifth of its core | 26 | 0 |
| more work: its core was 90% full, with twice the median's saves or bytes sent | 0 | 0 |
| a slower machine: its core was 90% full, with the usual work | 0 | 0 |
| its disk: the core waited for that a fifth of the time | 73 | 98 |
| waiting for others: it had core to spare, so a lost packet, a linger or a relay | 0 | 0 |

| member | last for, % of that tenth | its typical ms | its p99 | its saves a second | % of its core: its own | others' | its host's | idle | longest pause, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d438 | 23 | 143 | 5,747 | 27 | 47 | 18 | 6.8 | 15 | 40 |
| d238 | 21 | 136 | 5,689 | 39 | 48 | 8.1 | 7.5 | 20 | 30 |
| d433 | 15 | 134 | 3,618 | 18 | 35 | 15 | 1.7 | 27 | 0 |
| d400 | 12 | 169 | 4,110 | 56 | 49 | 19 | 24 | 6.9 | 84 |
| d233 | 10 | 131 | 2,729 | 56 | 39 | 7.5 | 1.7 | 26 | 22 |
| d359 | 5.1 | 140 | 3,537 | 60 | 62 | 7.1 | 17 | 8.3 | 65 |

### Returns

| current again after, s | members | half | 90% | the last | what the line needs | its offline edits are everywhere after |
| --- | --- | --- | --- | --- | --- | --- |
| down for 20 s, from second 140 | 60 | 14 | 26 | 48 | 3.0 |  |
| late for the start for 18 s, from second 0 | 3 | 5.9 | 9.3 | 9.3 | 2.9 | 4.7 |
| late for the start for 51 s, from second 0 | 3 | 27 | 106 | 106 | 8.4 |  |
| cut off for 91 s, from second 38 | 12 | 25 | 79 | 88 | 15 | 10 |
| late for the start for 129 s, from second 0 | 3 | 50 | 564 | 564 | 21 |  |

The cuts were dated by the probes. What the line needs is the missed edits at the live stream's size, over what that stream leaves of 100 Mbit/s.

### The rising load

The first row is the main job, and each later step lasted 15 s. A save that a crew could not begin within 10 s was given up, and counts as never shown.

| offered, edits a second | saved | applied by the mean member | over the most | % received twice | its % of a core | half have an edit after, typical ms | the last, p99 | behind at the end, s: half | the last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 25,000 | 24,751 | 24,757 | 0.41 | 0.97 | 52 | 120 | 6,232 | 0.11 | 50 |
| 50,000 | 49,527 | 49,081 | 0.81 | 2.1 | 66 | 152 | 20,986 | 0.13 | 31 |
| 100,000 | 98,183 | 60,750 | 1 | 1.9 | 73 | 4,697 | 66,552 | 5.3 | 27 |

**The knee** is at or above 50,000 edits a second: the last step at which the mean member applied 95% of what was offered.
A step counts as an overload if it offered more than the 60,750 that were ever applied.

The load then fell to 25,000, for 60 s. The mean member had 576,120 edits to make up. At the most that it had applied, its spare capacity needed 16 s for those.

| under a second behind, s after the surge | half | 90% | the last |
| --- | --- | --- | --- |
| for the first time | 21 | 24 | never |
| from then until the end | 21 | 25 | never |

| s after the surge | behind, in s of the load: half | 90% | the last | applied by the mean member | % received twice | its % of a core | Mbit/s received | p99 at the last member in reach, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 14 | 23 | 107 | 64,988 | 0.23 | 74 | 39 | 64,889 |
| 10 | 7.4 | 16 | 103 | 57,646 | 0.10 | 73 | 36 | 61,912 |
| 15 | 3.2 | 11 | 98 | 45,475 | 0.55 | 71 | 31 | 105,491 |
| 20 | 1.1 | 6.2 | 92 | 36,983 | 2.9 | 69 | 24 | 104,191 |
| 25 | 0.14 | 0.28 | 87 | 32,116 | 3.0 | 67 | 18 | 99,445 |
| 30 | 0.14 | 0.21 | 83 | 26,525 | 0.94 | 66 | 15 | 94,357 |
| 35 | 0.12 | 0.18 | 77 | 25,445 | 1.2 | 65 | 14 | never |
| 40 | 0.12 | 0.18 | 71 | 25,729 | 1.2 | 64 | 14 | never |
| 45 | 0.13 | 0.19 | 66 | 25,083 | 1.4 | 64 | 13 | never |
| 50 | 0.12 | 0.17 | 59 | 25,196 | 1.4 | 63 | 14 | never |
| 55 | 0.12 | 0.19 | 60 | 25,069 | 1.5 | 63 | 13 | never |
| 60 | 0.12 | 0.19 | 59 | 25,190 | 1.4 | 62 | 13 | never |

### The split

The probes saw 100 machines apart from the others for 80 s, from second 369. When it began, the last member was 61 s behind. The load went on for 101 s after the heal.
The median member then lacked 994,529 edits, which its line carries in 6.6 s. 600 members took a state delta, which shows that the split outlasted their peers' logs.

| under a second behind, s after the heal | half | 90% | the last |
| --- | --- | --- | --- |
| for the first time | never | never | never |
| from then until the end | never | never | never |

| s after the heal | behind, in s of the load: half | 90% | the last | applied by the mean member | % received twice | its % of a core | Mbit/s received | p99 at the last member in reach, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 46 | 47 | 151 | 5,784 | 5.7 | 68 | 8.5 | never |
| 18 | 51 | 53 | 160 | 12,246 | 0.48 | 77 | 20 | never |
| 27 | 55 | 58 | 169 | 15,580 | 0.70 | 78 | 25 | never |
| 36 | 59 | 61 | 178 | 13,688 | 0.41 | 80 | 21 | never |
| 45 | 63 | 65 | 187 | 12,834 | 0.42 | 81 | 21 | never |
| 54 | 67 | 69 | 196 | 13,204 | 0.18 | 81 | 20 | never |
| 63 | 72 | 73 | 205 | 15,986 | 0.15 | 81 | 19 | never |
| 72 | 77 | 77 | 214 | 22,393 | 0.23 | 81 | 18 | never |
| 81 | 80 | 82 | 223 | 42,110 | 0.27 | 80 | 17 | never |
| 90 | 45 | 88 | 232 | 62,424 | 0.40 | 80 | 16 | never |
| 101 | 29 | 96 | 242 | 45,129 | 0.52 | 79 | 17 | never |

### What else happened

- The largest member had 1,138 MiB resident, and a folder of 3.5 GiB.
- Watches skipped changes 840 times, as they do at a state delta. A skipped edit counts as never shown.
- 49,536 of the main job's saves failed, those at dead members included. One said: Get "http://127.0.0.1:7413/v1/docs/wagon/23211286/part/0023": dial tcp 127.0.0.1:7413: connect: connection refused

| condition | stage | members that reported it | for how long at most, s |
| --- | --- | --- | --- |
| `edits_not_leaving` | main-job | 12 | 31 |
| `edits_not_leaving` | split | 9 | 15 |
| `falling_behind` | main-job | 1 | 11 |
| `falling_behind` | recovery | 417 | 43 |
| `falling_behind` | restart | 2 | 10 |
| `falling_behind` | rise | 22 | 15 |
| `falling_behind` | split | 64 | 137 |
| `hashes_awaited` | split | 564 | 578 |
| `index_behind` | main-job | 192 | 161 |
| `index_behind` | recovery | 600 | 60 |
| `index_behind` | restart | 586 | 11 |
| `index_behind` | rise | 194 | 30 |
| `index_behind` | split | 38 | 166 |
| `index_failing` | split | 8 | 366 |
| `members_unreachable` | main-job | 600 | 145 |
| `members_unreachable` | restart | 599 | 30 |
| `members_unreachable` | split | 600 | 81 |
| `no_peers` | main-job | 12 | 22 |
| `no_peers` | restart | 8 | 1 |
| `trimming_waits` | main-job | 600 | 221 |
| `trimming_waits` | recovery | 599 | 60 |
| `trimming_waits` | restart | 600 | 39 |
| `trimming_waits` | rise | 599 | 30 |
| `trimming_waits` | split | 600 | 438 |
