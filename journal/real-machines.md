# What real machines showed

**Problem.** The figure is the time until the *last* replica shows an edit, so it belongs to the slowest machine. On
one-core virtual machines, on shared hosts, the same work took up to twice as long on some as on others.

All runs here: 60 machines of one core and 4 GiB, 40 million records each, 60 ms round trips, 0.1% loss, 100 Mbit/s.
With 60 members making all 25,000 edits a second, each has 417 of its own, which is ten times a real depot's average and
more than the busiest's. One run each, so differences of a few points are noise. Nothing was lost in any run that was audited.

| commit | what | everywhere p50 / p99 | member CPU, mean |
| --- | --- | --- | --- |
| about `first-working` | all up, 1,500-byte packets; the slowest member's result came too late to count | 4.7 s / 12.3 s | 49% |
| `98ec316` | pacing, S2, shedding; otherwise the same | 28 s / 68 s, with 18 misses | 51% |
| `f674975` | all of the below; large packets; one member away, then 10% killed | 2.7 s / 6.7 s | 53% |

The last row is not like for like with the others: see *The tunnels*.

## In the order that we found them

**The second run was worse than the first.** We had just made background work yield, and expected a gain. Every
machine was saturated, and a fifth of all edits arrived twice: members that were keeping up saw their neighbours fall
behind, and asked others for replays. We never separated how much of that was our changes and how much a busier hour on
the hosts. A member now also starts no replay while a quarter of its neighbours say that they are swamped. Duplicates
went from 21.5% to 0.14%.

**The profile hid the largest cost.** Go's profiler showed 17 µs an edit, but at half the rate the machines were still
55 to 100% busy, with up to 29,000 context switches a second. Go's monitor thread sleeps 20 µs at a time while a program
makes blocking calls, and each wakeup is dear in a virtual machine. At 12,000 edits a second, 12 machines in each group
at once, median CPU of the member:

| | CPU |
| --- | --- |
| as it was | 39% |
| **timer slack of 1 ms** | **28%** |
| and two Go threads on the one core | 34% |
| and huge pages for the store's memory | 36% |
| and a linger of 20 ms | 32% |

`depot serve` now starts itself again with a slack of 0.4 ms, which is less than was measured so that a blocked sync
gives up the processor sooner. We had expected a second thread to help, by overlapping disk waits; it cost more than it saved.

**Eight compression streams do not fit in a cache.** Compressing for the links was 35% of a member's CPU, about 7 µs an
edit, against 2 µs in a loop: each link had its own 256 KiB table and window, all cold at every tick. One encoder for all
links, with each frame compressed on its own, brought that to 13%. The price is bytes, and it depends on the frame:

| edits in a frame | 1 | 6 | 16 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- | --- |
| bytes an edit, one stream for each link | 140 | 112 | 103 | 101 | 99 | 98 |
| bytes an edit, each frame alone | 323 | 158 | 135 | 120 | 112 | 106 |

Bytes matter only at high rates, and there the frames are large: the real runs went from 100 to 106 bytes an edit. So the
linger now aims at 56 edits a frame. The streams are at `98ec316`, and were removed in `edc17e7`.

**The tunnels.** These machines reach each other through a tunnel that runs on their own core. With 1,500-byte packets it
took 13 to 15% of the core, and 6% more went to interrupts; with 60,000-byte packets, 4% and 2%. A real network card does
that work itself, so later runs use large packets. That also makes 0.1% loss about four times rarer for each frame.

**What is left is the depot's own clients.** In the last run, members showed an edit in 110 to 235 ms at the median, except
the slowest machine, whose own saves queued for seconds. A local edit costs it two HTTP calls, a read that may go to disk,
a sync, and the load generator's own work on the same core.

## Tried without a clear result

Flushes, compactions and trimming now work for a millisecond and rest for two, and rest longer while links queue. The
reasoning is that Go lets a busy goroutine hold the only processor for 10 ms at a time. We did not measure it apart from the
other changes. A budget of 512 MiB, and so a smaller memtable, made no difference: 44% against 44.5%.

## Two hundred and forty

A request for 600 machines could not be met, and there was time for one run on 240 (at `4d02cfa`, for seven minutes). With a realistic
share of clients the members had slack, and p99 stayed between 0.5 and 1.9 s through a cut, a catch-up of 100 s and the death of a tenth.
Then two depots came back after five minutes, each with tens of thousands of edits of its own, and two members stalled for about 30 s.
That made the p99 of the whole run 31.5 s. [The fix](returning-depots.md) came later. [The runs on 200](slow-machines.md) found three other causes of such a stall, and any of them may have been this one's.

What we know: the worst, d131, was a neighbour of a returning depot, and the next was a neighbour of d131. Over the run d131 took 1.4 million
edits by replay, and no state delta. Its lag appeared at once, and then fell steadily over 45 s. What we suspect: it was pulling the
backlog from the returning depot, which was saturated by its own catch-up, while others had that backlog sooner and had overwritten hot records in
it. Every such edit waits (R3), the parking overflows, and the one repair goroutine is still busy with the slow peer.

The members' CPU also rose from 36% to 58% soon after the first depots were back, and later to 67%. Trimming and compaction both ran during
the run; we did not separate them.

## Sixty again, on our own store

Requests for 120, 600 and 240 machines all went unmet, so these four-minute runs are on 60, in two sets. Two members were cut off for 90 s, and a tenth killed.
On the first set p99 was 828 ms at `831b284`. The second was slower: 2,799 ms at `e93486c`, 1,566 and 1,156 at `9c6c4f3`, and 1,263 at `316ed61`.
[The runs on 200](slow-machines.md) came later.

**The tail is the saves of a saturated machine.** On the slowest, the member had 52% of the core and the host took 8%; the load generator, the tunnel
and the kernel had the rest. Each makes 417 edits a second, ten times a real depot's average. In one run 27 of the 49 edits that took over 1.2 s were made at one such machine,
whose saves had a p99 of 9.6 s.

**S2 when ticks come late.** zstd for the links was 24% of a slow member's profile. A member whose timer is more than 2 ms late now uses S2 at
any load, as starved members already did at light ones. The zstd-only version is `e93486c`.

| | p50 | p99 | save p99 | wire bytes an edit |
| --- | --- | --- | --- | --- |
| zstd only, one run, with 59 machines | 348 ms | 2,799 ms | 774 ms | 108 |
| S2 when late, two runs | 297, 292 | 1,566, 1,156 | 438, 274 | 121, 120 |

That is too few runs to be sure of, and the next paragraph flatters the second row. We kept it for the profile, and because the links have room.

**Three askers at one sender never catch up.** In both S2 runs the returning members were still catching up when the load ended, and so were left
out of the figure for longer. They took 33,000 edits a second, or 22,000, where they had taken 65,000: a half and a third. We infer
from those rates that they had chosen the same neighbour and split its repair rate; we did not record whom each had asked. A member now serves
one long replay at a time (`316ed61`); in the next run both were back at 65,000, and p99 was 1,263 ms. We saw it only because we asked why a *better* p99 came with longer absences.

**A false alarm.** One delete seemed to take 107 s to reach one member. That machine's clock was behind, so it showed the delete 5 ms before it was due,
and the report took a later change for it. The report now allows 100 ms.

## The outside check

Ten machines with 1% loss, and real power cuts that drop unsynced writes.

| commit | operations | faults | result |
| --- | --- | --- | --- |
| `4d02cfa` | 269,975 | 3 power cuts of all ten and 3 of one; a pause; a slow disk | every promise kept |
| `7c2eb50` | 301,362 | 3 of all and 3 of one; a pause; a slow disk; a partition and a one-way one; a destroyed machine | the five kept; "watches" broken |
| the same product, and the check of `f880c91` | 323,999 | the same seed and faults, with the last cut planned for 352 s, about where delays had put it before | every promise kept, with three watches resumed across the last cut |

In the second, the last power cut came 5 s before the end. It closed no connection, so the check took a watch of the dead process for one
that was connected and had nothing to say. The check now probes its connections, and no rule changed. A second reader agreed that it had been wrong
and is as strict, and noted that a watch which never reconnects is still left out silently.

On our own store, with `--memory 2MiB` so that it flushes and compacts throughout. A file that was never synced came back empty from 109 of 111 power cuts.

| commit | seed | operations | faults | result |
| --- | --- | --- | --- | --- |
| `9c6c4f3` | 914127 | 275,120 | the plan of the next row | every promise kept |
| `316ed61` | 914127 | 276,534 | 6 power cuts of all ten and 7 of one; a pause; a slow, a full and a destroyed disk; 3 partitions | every promise kept |
| `316ed61` | 914128 | 111,603 | a 16 KiB log, for 348 state deltas; 4 power cuts of all and 4 of one; a slow disk; 3 partitions | every promise kept |
| `a8c272a` | 914128 | 115,416 | the same log, and no added loss; 4 power cuts of all and 2 of one; a pause; 2 partitions | every promise kept |
| `1f8ca60` | 914127 | 272,596 | 6 power cuts of all ten and 7 of one; a pause; a slow, a full and a destroyed disk; 3 partitions | every promise kept |
| `1f8ca60` | 914128 | 107,585 | a 16 KiB log, for 317 state deltas; 4 power cuts of all and 4 of one; a slow disk; 3 partitions | every promise kept |

The last two are the first with a preallocated log and deferred syncs. The unsynced file came back empty from 110 of their 112 cuts. The other two
were on the slow disk, and slowing a disk saves what it holds. They repeat the runs of `316ed61`, but not exactly:

- Those plans were not kept, so they were rebuilt from the records and logs. Faults came up to 35 s later in the first run, and 5 s in the second.
- A cut of all ten took them one after another, over 4 to 6 s, and none started until all were down. So a member cut early had a few seconds in which its last edits could be synced elsewhere. One such cut in each run came while every member was cut off from the others.
- The destroyed disk was a deleted folder, and not a new machine.
