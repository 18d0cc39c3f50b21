# Catch up from several neighbours at once, with most of the core

2027-01-05. Replaced by [cursors and credit](cursors-and-credit.md).

**The problem.** Among [600 real members](six-hundred-members.md), a depot was level 18 to 34 s after 20 s down, 49 to 63 s after a cut of 92 s, and 172 to 314 s after one of 302 s.
The targets are 15, 40 and 130 s. While it catches up the others go on making 25,000 edits a second, so the targets need about 85,000 a second. One neighbour sent the whole gap,
from a core and an uplink that were already relaying.

## Options

| | |
| --- | --- |
| Let one sender go faster | It would have to fill its own uplink, and delay the live edits of all who are downstream. Not built. |
| Divide the gap by time | A later part waits for all of an earlier one (R3), so it would have to be kept on disk. Not built. |
| Always take a state delta | It is a pass over 40 million records for a gap of a few million edits. It stays for the gaps that no log holds. |
| **Divide the gap by origin among four neighbours** | Chosen, in `032f62c`. Each reads all of the gap from its log, and sends a quarter. The shares advance together, so credit can bound what is parked. |

The replay runs on the links that are already there, and begins at the first summary. [The protocol](../docs/protocol.md#repair) has the rules.

## Two faults that came after

**A full core never caught up.** Taking a replay in was charged like sending one, and so had a fifth of a full core. But it takes the place of the live lane, which nothing holds back.
With a thousand runnable threads on the machine, a member took in 21,000 to 59,000 edits a second. It now has three quarters. In a later run under a like load it took in 41,000 to 98,000 until its last seconds.

**Members that were cut off together** kept a link to each other, so none counted as joining, and none began at its first summary. And since they had overwritten each other's edits, each one's backlog stopped at the first
such edit, and the rest came unpaced. In the story for it, 8,000 edits came in 0.3 rounds, and now take 4.1 (`205c471`). The price is that a neighbour of two such members gets their edits twice.

## Figures

These are all the runs of `depot-lab bench catch-up --loss 0.1` that came to a return. **Other work kept the machine's 32 cores full,** often with hundreds of threads waiting, so they show the least that the code does, and cannot be compared with each other.

| code | records | edits a second that were made | after 20 s down | a 90 s cut | a 300 s cut | offline edits everywhere |
| --- | --- | --- | --- | --- | --- | --- |
| `dc556fb` | 4 million | 24,966 | 18.7 s | 25.8 s | | 6.7 s |
| `dc556fb` | 4 million | 25,000 were due | 20.8 s | | | |
| with both fixes | 10 million | about 12,500: the load fell behind | about 11 s | about 27 s | about 58 s | |
| with both fixes | 4 million | 23,623 | 6.7 s | 39.8 s | | 6.9 s |

The third run's times are read from its members' status and logs. It gave no figures, because its stand-ins retired the origins that they write as (R17) after the load had ended, which the lab takes for late edits. They no longer do.
Its 300 s cut was a gap of 3.8 million edits, half the real one. One more run was stopped after a minute, because its load had fallen behind.

When it had its core, a member took in 120,000 to 170,000 edits a second, at 73 bytes each, with 65 to 95% of the core. That is 70 to 100% of its link. A sender spent about 3 µs on each edit that it sent.
At 120,000, the real 300 s cut would take about 80 s. That is arithmetic, and not a measurement.

**A state delta of every record** was measured at a twentieth of its size, by `depot-lab bench outage --members 6 --records 2000000 --every-record --log-limit 64MiB --memory 200MiB --loss 0.1`, at 24,227 edits a second.
The member was level in 24.9 s. Its one-core sender gave about 100,000 records a second with 55% of that core in all, and the link was about nine tenths full. Twenty times that is 500 s, where 600 are allowed,
but a larger store has more tables to merge. The sender's saves were no slower than before the cut, which says little, since the machine was busier then.
In three earlier runs the load fell to a third of its rate. Two were stopped, and the other took 40 s for a third of the records.

## What real members showed

Among [300 of them](hollin-for-version-1.md), one took 323 s to come back from a cut of 302 s. We first thought that a replay had been abandoned part-way. It had never begun.
An edit takes 152 bytes of log, so that run's `--log-limit 1GiB` held 274 s. The member's state delta was 859 MB, where 722 MB was 305 s of edits, so its 65 s of "replay" had brought nothing.
By our reading of the code, three sources had each read their whole log for the few origins whose part of the gap they still had. A source now stops once it knows that it has under a sixteenth of the gap.
The default limit holds 37 minutes, and we did not make the log leaner.

On those machines the receiver's core is the limit: it had no idle time, and took in 45,000 to 80,000 edits a second. After a kill, [the start](quick-restart.md) cost as much again.
So we profiled one that replayed one to five million edits from four sources, with no live load.

| | of its processor time | |
| --- | --- | --- |
| Parking | 15% | A third or more of the edits wait for another share. Each was parsed again, and copied twice. Only the bytes are now kept. |
| Looking up marks in the trails | 6% | The cache is four times the size, which left 1%. |
| Gathering unwritten log entries | 2 to 5% | They are now copied once. |

With the first of those, and prefetching in delivery, an edit went from 5.6 µs to 3.8 to 4.3. A later run with the second gave 5.2, on a machine with 170 threads waiting. The rest is what a live edit costs too.

**After a split,** 100 members were identical in 4.5 to 5.2 rounds, so what slows 600 on one machine is the work of each. Half of that was the conflict index's sweep, which is newer than the runs of 12 to 14 rounds.
Most of the sweep's time went in reading again each record that it had just seen, and it no longer does: the sweep fell from 51% of a member's work to 24%, and one run took 3.3 rounds. This has not been run with 600.

**The sender's saves** were 4.2 times slower in `outage`. By our reading that is the flush for its snapshot, which took the whole core. An awaited flush now leaves half of a shared core while edits come.
We could not show the gain: on a full machine the old code gave 1.7 and 1.1 times, and the new 1.6 and 1.3, where the normal p99 was 86 to 3,204 ms.

## What a return costs the neighbours

**Comparing heads.** A new link to a member that is behind made its neighbour look up one trail for each origin, each by a new walk of the tree and with no rest. Since `3be8cf1` the dots are sorted,
each era is walked once, from the latest, and the work is done in slices. Gathering the trails for a state delta's offer rests too.

| 600 origins | before | after |
| --- | --- | --- |
| `BenchmarkTrailsOfAMemberThatIsBehind`, in memory | 44 ms and 46 MB of garbage | 3.0 ms and 2.4 MB |
| the real sender's processor time in `outage`, for the link and the transfer, one run each | 370 ms | 36 ms |

**Waits for the disk** were charged to a task as work, so one with a cold page cache rested while its core was idle. A thread's processor time would not do: a goroutine often comes back from a read on another thread.
Since `a1e96a4` a slice counts for no more than the whole process used during it. Only shortening the rests gained nothing (4,300 to 5,700 direct reads of 16 KiB a second, against 4,700 to 4,800), probably because the shortest sleep takes a millisecond.
So the slice goes on until it has had its millisecond of work, which took 5,400 to 5,600 reads to 6,400 to 8,300. That was a loop on one core. No real sender was timed with a cold cache.

**`outage` at a twentieth of its size** was run three more times, on a machine with 60 to 200 threads waiting. The load fell behind in all three, so the times say nothing of the code.

| code | members | edits that failed | caught up | the sender's save p99, and its normal |
| --- | --- | --- | --- | --- |
| before those changes | 4 | 2,350,063 | 51 s | 2.6 times 931 ms |
| with both; the machine also seems to have been suspended | 6 | 383,349 | 70 s | 19 times 637 ms |
| `a7a6426` | 6 | 566,615 | 56 s | 0.78 times 11,334 ms |

The profiles say more. In the six seconds of the second run in which parts flowed freely, the pass took 10 to 18% of the sender's core, and staging 11 to 20% of the receiver's. Neither core was two thirds full.
So at this size the limit is probably the link and `--repair-rate`, and not the processor. The one waste that stood out was sorting the offer's origins for each part, 8% of staging, which `a7a6426` ended.
The first part came 3 to 8 s after the link. That is for the meeting, the snapshot's flush and the offer, which hardly grow with the store, so twenty times a small run overstates a full one by a minute or more.

## What is left

- **The busiest depot's backlog** leaves once for each neighbour. With 16 of them, the 90,000 edits of five minutes are 105 MB, which is 11 s at the default `--repair-rate`, where the target is 10. A depot that makes under 200 edits a second is not affected.
- **A new link still walks the tree once for each origin that the peer has and this member has retired,** with no rest. That has not been measured.
- **`outage` has not been shown to meet either must** at full size.
- **A state delta still has one sender,** which on a full core gives it a fifth of the time, and there its waits for the disk still count, since live work fills them. One whose core was shared took 51 s to pass over 10 million records.
- **The return to the live lanes** brought 8,000 to 26,000 edits twice, and 140,000 once on a starved core. Each new subscription sends again what was on its way.
- A backlog is spread over six rounds on purpose, so the aim of 3 s for offline edits is missed.
