# Where the time goes in release 3.0

2027-01-10. In force, as a record of that release.

Two runs of `depot-lab field` at commit `4a5f14a4`, once each, with seed 301. The probes and the analysis were separate scripts at the time.

**The questions.** Where does the main job's time go at full size, and how much of its tail would a perfect program have on the same hosts? Where is the knee? What happens when half of the fleet returns at once?

**The setting.** 600 one-core members on 200 virtual machines of four AMD EPYC cores, with the loads on the fourth. Each has 40 million documents. Links have 60 ms round trips, 0.1% loss and 300 Mbit/s a machine.
They run through tunnels that use the members' cores, with packets of up to 60 kB. Hosts differ up to twofold in speed. Every member had just been started.

## The main job

25,000 edits a second for 460 s, with one index and 12 edges. Twelve members were cut off for 300 s, twelve for 90 s, and sixty were killed for 20 s. The table follows 10,831 edits to every member that was in reach.

| an edit is shown at, ms | typical | slowest 1% | the limit, typical | the limit, slowest 1% |
| --- | --- | --- | --- | --- |
| its own member | 9 | 74 | 0.5 | 4 |
| the first hop's members | 79 | 146 | 32 | |
| half of the members | 122 | 205 | 62 | |
| 90% | 167 | 300 | 62 | |
| all but six | 204 | 845 | 62 | 62 |
| **the last** | **296** | **4,046** | **62** | **97** |

**The limit** is two hops of 30 ms and two syncs, delayed by the pauses that a real-time probe saw on the writer's core and on each reader's. It allows nothing for processor time, lost packets or relays' pauses.
One hop would give 67 ms, but needs 25,000 packets a second at each member. A bare round trip took 61 ms, or 76 at p99. **We are at 42 times the limit.**

| % of a member's core | the median member | the 90th percentile |
| --- | --- | --- |
| in programs | 52 | 56 |
| in the kernel, which includes sending | 21 | 33 |
| waiting for the disk | 1.6 | 2.4 |
| taken by the host | 0.6 | 2.1 |
| idle, waiting for edits | 21 | 28 |
| of the first two rows, the member's own | 64 | 70 |

So an edit costs **26 µs**, 166 bytes of disk and 44 on the wire, and a member wakes 3,000 times a second. Profiles put 6.2 of the 26 in following for the index, 3.8 in a count of deleted counters, 3.3 in making the edit readable and 2.8 in frames, syncs and wakeups. The run is too short for steady compaction, so the disk's figure flatters.
Of the 122 ms until half have an edit, 61 are flight and 9 the save. The other 52 are, by subtraction, lingers, beats and queues.

**Why the last were last.** Three members were last for three quarters of the slowest tenth of edits. Their hosts took only 3 to 6% of their cores, but the kernel took a third, probably much of it for the tunnels, and they were 0 to 5% idle.
One of them fell back to replays again and again. Members that lost 20 to 27% to their hosts had a p99 of at most 639 ms.
**So the tail comes from full cores, and [the earlier belief](hollin-for-version-2.md) that the hosts' pauses set it was wrong.** In the second run, members that lost half of a core did reach 1.7 s.

The index was over a minute behind, at some time, at 48 of the 516 members that had no fault.

| current again after, s | half | 90% | the last | what the line needs |
| --- | --- | --- | --- | --- |
| 20 s down | 14 | 20 | 30 | 2 |
| a cut of 90 s | 31 | 36 | 42 | 9 |
| a cut of 300 s | 74 | 90 | 101 | 29 |

The last column is the missed edits at 44 bytes, over what the live stream leaves of 100 Mbit/s.

## Past the knee, it collapses

The same run then raised the load, for 30, 30 and 20 s.

| offered, edits a second | applied by the mean member | received twice | half have an edit after, typically | the last, at p99 |
| --- | --- | --- | --- | --- |
| 25,000 | 24,900 | 1% | 0.12 s | 4 s |
| 50,000 | 49,100 | 5% | 0.17 s | 63 s |
| 75,000 | **37,300** | 30% | 17 s | 95 s |
| 100,000 | **29,000** | 6% | 54 s | 126 s |

**The check of this run is incomplete.** The audit of each depot's writes was given four minutes, which the overload's backlog used up. No read during the run was wrong.
Afterwards the 594 members that were fetched had one clock, and equal exports of the 39,839 sampled documents. Thirteen had still refused queries, as their indexes were behind.

## After a split, it does not recover

25,000 edits a second, with no index and logs of 96 MiB. The fleet was split in halves for 110 s, which outlasted the logs, as two hours would with the default. One machine was lost before the start.

| seconds after the heal | behind, in seconds of the load: half | 90% | the last | members catching up, of 597 |
| --- | --- | --- | --- | --- |
| 9 | 63 | 64 | 64 | 588 |
| 39 | 90 | 94 | 94 | 597 |
| 59 | 21 | 25 | 113 | 597 |
| 139 | 23 | 25 | 36 | 597 |
| 219, when the load stopped | 27 | 29 | 69 | 597 |
| 249 | 0.2 | 0.2 | 46 | 99 |

Each member lacked about 60 MB, which its line carries in 5 s. Instead **every member showed nothing new for about 40 s, not even from its own half, and then the whole fleet stayed over 20 s behind for as long as the load lasted.**
All were replaying from each other. That took a third of their processor time, and each read ten edits of its log for one that it sent. Cores were 22% idle, and lines 86%.
The audit was complete: nothing was lost, and 597 replicas had equal clocks and equal slices.

## For the next run

The cluster cost 764 core-hours. About 200 were wasted, by a lost machine, a missed start and waiting.

- Copy no file once the members serve. An update took 62 s, so the start time had passed, and every load refused to run. Look at one machine in the first minute.
- Building the index on idle members took 4 to 8 minutes. Build it in the fill.
- After an overload, give the audit ten minutes. Fetch a quarter of the machines at a time.
- Two machines of 200 were lost in an hour. A run must go on without them.
