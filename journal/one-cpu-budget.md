# Share the time that live edits leave by one rule

2027-01-04. Replaced by [the protocol core](protocol-core.md), whose one budget keeps the idea.

In this entry, a *chore* is a background task; the *slack* is the CPU budget; *hurried* means overloaded; a *book* of phrases is a compression dictionary, and a *learner* trains one.

**Problem.** On [300 machines](advise-two-cores.md) a member could have about 60% of its core, since the load and the network's tunnel took the rest. Live work took 42 and
compaction 17, and then a catch-up began. Each chore had its own rule for giving way, and none knew of the others:

| chore | its rule | the fault |
| --- | --- | --- |
| compaction | a thirteenth of the core once under 5% was idle, and its usual pace otherwise | It swung between the two, around a full core. Far behind, it stopped resting altogether. |
| sending a replay | up to half of its bytes given up | |
| sending a state delta | that, and half of the core | A pass that finds little sends few bytes, so it took the half. |
| taking either in | none | It took all, and the depot's own crews queued. |

**How we knew.** Twenty one-core machines at the full rate have about as little room as the 300 had, because each has more clients: 43% for the member, and a quarter idle. There, the edits that took over
a second were all *made* at the sender of a state delta, or at a member that had just caught up and was still working off its clients' queue.

## The design

`signal.Slack` is told each round how idle the cores were. It lets chores have what they had, plus whatever was idle beyond 15%, or less what was lacking. Each chore rests for as long as that
share demands.

- **Repair goes before compaction,** since a depot is waiting for it, and putting off compaction costs only disk.
- **Nothing stops.** A state delta keeps a tenth of the core (a twentieth in the runs below), a replay a sixth, and a member that is catching up a third. Compaction keeps 3%, rising steadily to a half as the tree goes past its
  bounds. So a core that is always full settles at a larger store: 13% larger in the test, and 29% without the rise.
- **Members say how much they have to spare,** counting what compaction would give up, and an asker prefers the peer with most. Our machines differed by up to two times, so the best of eight is much better than any one.
- **A sender that is short of core, and not of link,** packs [by the book](link-dictionaries.md).

| not built | why |
| --- | --- |
| Threads at the kernel's idle priority | A thread that is kept waiting holds one of Go's processors. We would need two on one core, and live work would then cross threads. |
| Compaction in a process of its own | The kernel would do it exactly. But the simulation's disks are in memory, so there would be two ways to compact. |
| A state delta from several senders, a range of keys each | It divides the cost by eight, but each range would land under a different clock. |

## Figures

Twenty machines, 16 million records, 25,000 edits a second for 320 s, `--skew 1.3` and `--log-limit 256MiB`. One member was cut off for 130 s, and two were killed at 210 s for 20.
One run each, in this order. With so few members, each one's own edits are 5% of all, so the p99 is that of the worst depot.

| | p99 | worst | member CPU in the first two minutes | the state delta took | the long absence, in all |
| --- | --- | --- | --- | --- | --- |
| `6de30d3` | 575 ms | 4.8 s | 43% | 63 s | 217 s |
| senders and compaction share the slack | **1,867** | 9.4 | 44 | 242 | 413 |
| and so does a member that catches up; the sender is chosen afresh | 436 | 3.9 | 46 | 124 | 307 |
| `5101027`: that, with [phrase books](table-dictionaries.md) in the store | 553 | 3.1 | 44 | 151 | 330 |

**The first attempt was worse.** The asker chose its sender from the links that it had just after the heal, and kept that choice through nine seconds of searching logs. It got one of the slowest
machines, whose floor of an eighth was too much for it, and which was then one of the two that were killed. So the choice is now made again just before the transfer, and the floor is lower.

**The price is a catch-up about twice as long** on machines as full as these, and the gain in this table is within what one run differs from another.

**Wrong guess.** We reckoned an eighth of a core enough for a replay to gain on a full load. But a chore measures its slices by the clock, and on a full core half of that is spent waiting. That is our explanation for one replay, which ran at 13,000 to
31,000 edits a second in eight of ten spans of 6 s, and at 36,000 and 59,000 in the others. Its floor is now a sixth, and it is cheaper.

**The floors were not floors.** All of a member's repairs queued for their rests together, each charged at its own floor. So beside a state delta a replay got a twenty-sixth of a full core, not a sixth, and with a
catch-up too all three got 3.5%. A test on a made-up clock showed it; no run on machines did. Since `c5c2049` each floor has its own queue, and a chore rests for the shorter of that and the shared one.

Those queues were first keyed by the floor's value, and are now named (`signal.Kind`). The pacing is the same: on a made-up clock, old and new gave equal answers through five million random steps.
That assumed that compaction takes each rest whole. It has lost its second queue, which could matter only just after a rest was cut short.

## Twenty slower machines

The same run on another twenty, where three or four had almost no idle time before any chore began. One run each, in this order. We reckon that about 31,000 edits in each failed at the killed members.
During the second we ran small benchmarks on the member that was cut off.

| | p99 | edits that failed | member CPU | the state delta took | the long absence, in all |
| --- | --- | --- | --- | --- | --- |
| `094335d` | 3,827 ms | 31,259 | 50.5% | 270 s | 447 s |
| `6de30d3` | 6,854 | 43,752 | 53.1 | 111 | 310 |
| `0d241dc` | **10,469** | 70,916 | 50.1 | 187 | 365 |

**All three miss, and they do not show that the new code is better.** In the old one the tail began with the catch-up, as on the 300. In the new ones it was the saves of a few members with 1,100 to 1,500 edits a second of their own,
from the first minute, and no sharing of slack helps a core that has none. The hosts were slowing too. But the runs found two faults of ours:

- **A returning depot's own edits hardly left while it caught up,** for nearly three minutes in the first row. Sending them drew on the same allowance as taking in the state delta. They are now held back by nothing (`0d241dc`).
- **Live work on a full core had become about 4% dearer.** A hurried link had used S2, and now used phrases, which with cold caches cost twice as much. `1e15533` goes back to S2 there. Flushes are dearer too, by a point or two
  of the core. That stays, since smaller flushes mean fewer compactions.

## Forty machines, at full size

With half as many clients each, members were more like the 300's: 44% busy, and 28% idle. There [the old code missed](results-before-version-1.md#on-40-before-and-after) with a p99 of 6.6 s, from the heal onwards, and `1e15533` gave 0.93.
In the old run the slow edits came from the state delta's sender and two others; in the new, from one depot with 1,535 edits a second. That is one run each, and of all the changes together, so we cannot say how much is this rule and how much the cheaper store.
