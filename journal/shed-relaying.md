# A member with a full core stops relaying

2027-01-04. Replaced by [the protocol core](protocol-core.md), whose load score now decides who relays.

In this entry, to *borrow* is to hedge, or take the same edits from a second neighbour; to *fold* is to merge a record's stored changes.

**Problem.** On 200 one-core machines the usual edit took about 210 ms to get everywhere, and yet the p99 of a ten-minute run was 18 s.
The figure belongs to the slowest machine, and those took about twice the CPU of the fastest for the same work. Each stall was one such
machine, given a second job on top of compaction. This is the second of three; the others were [a watch that fell behind](watch-takes-its-whole-lag.md) and [a member that became a hub](bridges-on-trial.md). [The record of results](results-before-version-1.md) has the command and the faults.

## A full core went on relaying and compacting

Compaction took a third of the profile at members that were using over 56% of their core, and gave way only once their links were queueing. A member on one or two cores
already asked the kernel how idle they were, to pace repair. With under 5% idle it now also slows its compaction, makes its routes look longer, and tells
its neighbours so, who then ask others for replays. It takes up relaying again after ten rounds with 15% idle. What it sheds falls on its neighbours, so it does
not begin if over a third of them are shedding too.

Compaction that is put off is not lost work: each rewrite then folds in more. The price is disk at that machine, which we did not measure.

## Figures

One run each, on the same machines and data. Other changes landed between the rows, and the clocks were drifting, so only the large differences count.

| with | p99 of the run | worst edit, from the heal at about 340 s until the kill | and from the kill to the end |
| --- | --- | --- | --- |
| none of these | 18.0 s | 19.1 s | 19.4 s |
| the watch, and repair fitted into idle time | 7.8 s | 1.6 s | 10.1 s |
| and shedding | spoilt by a late start | 1.4 s | 1.5 s |
| and bridges, and [going round stalls](hedge-silent-links.md) | 0.56 s | 1.5 s | 1.0 s |

**Left.** When two backlogs arrive at once, up to a fifth of the members shed for some seconds, and some of the rest then send 60 to 80 Mbit/s, much of it, we think, borrowed. In the one run that logged it, it passed within
about ten seconds, but borrowing adds load just when there is least room, and more members might tip it. A depot that has missed more than the logs hold first asked
every author's log, which took 85 and 130 s for nothing. Both have since been changed, and tested only in simulation: see [borrowing](one-second-source.md) and [the search](stop-searching-logs.md#when-to-stop-searching).

## Wrong guesses

- *Stalls of half a second at single members are slow syncs, or the collector.* A sleeper in every process and another on every machine saw one pause over 170 ms
  in 200 machines and 280 s, and no wait for the disk. A probe in the next run found silences of that length in [the network](hedge-silent-links.md).
- *Own edits at the stalled members were 14 s late everywhere.* Only their own watch was. We had misread a count of replicas that were over 450 ms.
- *The median was getting worse with each change:* 210, 226, 243, then 275 ms. It was the machines' clocks drifting apart. Set again, they gave 201.
