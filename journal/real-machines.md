# Time the system on real machines of one core

2027-01-04. In force.

In this entry, *swamped* means overloaded.

**Problem.** The figure is the time until the *last* replica shows an edit, so it belongs to the slowest machine. On
one-core virtual machines, on shared hosts, the same work took up to twice as long on some as on others.

All runs here: 60 machines of one core and 4 GiB, 40 million records each, 60 ms round trips, 0.1% loss, 100 Mbit/s.
With 60 members making all 25,000 edits a second, each has 417 of its own, which is ten times a real depot's average and
more than the busiest's. One run each, so differences of a few points are noise. Nothing was lost in any run that was audited.

| commit | what | everywhere p50 / p99 | member CPU, mean |
| --- | --- | --- | --- |
| about `first-working` | all up, 1,500-byte packets; the slowest member's result came too late to count | 4.7 s / 12.3 s | 49% |
| `98ec316` | pacing, S2, shedding; otherwise the same | 28 s / 68 s, with 18 misses | 51% |
| `f674975` | all of the below, [timer slack](timer-slack.md) and [one encoder](one-encoder-for-all-links.md); large packets; one member away, then 10% killed | 2.7 s / 6.7 s | 53% |

The last row is not like for like with the others: see *The tunnels*.

## In the order that we found them

**The second run was worse than the first.** We had just made background work yield, and expected a gain. Every
machine was saturated, and a fifth of all edits arrived twice: members that were keeping up saw their neighbours fall
behind, and asked others for replays. We never separated how much of that was our changes and how much a busier hour on
the hosts. A member now also starts no replay while a quarter of its neighbours say that they are swamped. Duplicates
went from 21.5% to 0.14%.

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
That made the p99 of the whole run 31.5 s. [The fix](pace-backlogs.md) came later. [The runs on 200](shed-relaying.md) found three other causes of such a stall, and any of them may have been this one's.

What we know: the worst, d131, was a neighbour of a returning depot, and the next was a neighbour of d131. Over the run d131 took 1.4 million
edits by replay, and no state delta. Its lag appeared at once, and then fell steadily over 45 s. What we suspect: it was pulling the
backlog from the returning depot, which was saturated by its own catch-up, while others had that backlog sooner and had overwritten hot records in
it. Every such edit waits (R3), the parking overflows, and the one repair goroutine is still busy with the slow peer.

The members' CPU also rose from 36% to 58% soon after the first depots were back, and later to 67%. Trimming and compaction both ran during
the run; we did not separate them.

## Sixty again, on our own store

Requests for 120, 600 and 240 machines all went unmet, so these four-minute runs are on 60, in two sets. Two members were cut off for 90 s, and a tenth killed.
On the first set p99 was 828 ms at `831b284`. The second was slower: 2,799 ms at `e93486c`, 1,566 and 1,156 at `9c6c4f3`, and 1,263 at `316ed61`.
[The runs on 200](shed-relaying.md) came later.

**The tail is the saves of a saturated machine.** On the slowest, the member had 52% of the core and the host took 8%; the load generator, the tunnel
and the kernel had the rest. Each makes 417 edits a second, ten times a real depot's average. In one run 27 of the 49 edits that took over 1.2 s were made at one such machine,
whose saves had a p99 of 9.6 s.

**A false alarm.** One delete seemed to take 107 s to reach one member. That machine's clock was behind, so it showed the delete 5 ms before it was due,
and the report took a later change for it. The report now allows 100 ms.
