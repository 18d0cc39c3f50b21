# A returning depot stalled its neighbours

**Problem.** In the run on [240 machines](real-machines.md#two-hundred-and-forty), p99 was under 2 s until two depots came back from five
minutes away. Two members then fell 30 s behind, which made the whole run's p99 31.5 s.

**Why.** A depot's offline edits, its backlog, reach its neighbours at different speeds. Whoever has them first soon overwrites one
of the busy records among them. That edit waits for the backlog everywhere else (R3), its origin's later edits wait for it, and
through the busy records every origin is waiting within a second or two. So *all* live edits at a member are as late as the
backlog is there. The parking then overflowed, pushes were dropped, and the one goroutine that could have repaired that was
pulling the backlog from a depot that was saturated by its own catch-up.

We had thought that the simulation would need a limit on CPU to show this. A slow link does as well: the three stories in
`sim/stories/backlog_test.go` that came with the fix all fail without it. That they are also what happened on the 240 machines is
inference, from the replay counts and from who the two members were.

## Options

| | why not, or why |
| --- | --- |
| Deliver at once, and treat the missing dot as a pending removal | Nothing would ever wait. But a value would show beside its own grandchild, which R3 exists to prevent. Not built. |
| End a slow replay and choose again, our first idea | It frees the repair goroutine only after the stall has begun, and two returning neighbours would interrupt each other. Not built. |
| The author releases its backlog at one pace for all links, and reports only what it has released | Everyone stays in step. But it must order the origins of earlier runs, and a feed that waits on the backlog relays nothing else. Not built. |
| **A second source:** subscribe to the late member at the neighbour that pushed the waiting edit | That neighbour certainly has what is awaited. It bounds the wait whatever the cause, for 50 lines and no new message. |
| **Pull a backlog at a pace, beside other repairs** | A neighbour of the author relays it seven times. At the old pace of 15,000 a second that would be 89 Mbit/s, and a push had no pace at all. |
| **A pressed member ends a long replay** | By our estimate serving a catch-up costs a quarter of a core, which the slowest machines do not have. Not measured alone. |

The pace is 2,000 edits a second, or eight times the rate at which they were made, read from their timestamps. A fixed pace would never
catch a depot that makes more than that.

## Figures

Sixty one-core machines, 40 million records, 16,000 edits a second, two members cut off for 125 s with 33,000 edits of their own each.
One run each on the same machines, both on Pebble. The new commit also has the new request loop.

| | p99 | worst edit in the 20 s after the heal | the median member's worst then | received twice |
| --- | --- | --- | --- | --- |
| `eff62ef` | 1,074 ms | 2,643 ms | 1,818 ms | 0.18% |
| `a7eadb9` | 764 ms | 1,029 ms | 633 ms | 1.85% |

The old code did not stall for 30 s here, so this shows the mechanism and not the worst of it. The price is duplicates, and a slower
backlog: about 15 s for these, by arithmetic. Larger runs are in [real-machines.md](real-machines.md).

## What went wrong

The first version paced a backlog while any other origin advanced. Two backlogs then paced each other after all writes had stopped,
which broke the bound on convergence. A second reader found it, and only recent edits now count as others writing.

A story for the ending of long replays was written and dropped. It took 5 s, and counted three replays whether or not the sender's links queued, so it
could not tell. A later one, `TestTheSecondOfTwoLongReplaysMovesToAnotherPeer`, does test the hand-over.

## One second source, and sooner

On 200 machines, two backlogs at once made some members send three times their usual traffic. A throwaway simulation showed how that can happen: 24 members, two back with 18,000 edits each, and some of their links slow.
Most neighbours are ahead at some moment, so a member borrowed the same backlog from most of them. Three or four runs of each, with the slow links drawn afresh.

| | edits that came twice, for each member | the most in a second, at any | the slowest live edit |
| --- | --- | --- | --- |
| any number of second sources | 30,000 to 40,000 | 28,000 to 30,000 | 1.0 to 1.6 s |
| one new source at each look, each kept for its round | 10,000 to 25,000 | 10,000 to 20,000 | 0.7 to 1.8 s |
| one at a time | 22,000 to 26,000 | 10,000 to 13,000 | 1.5 to 2.5 s |
| **one at a time, and the overtaken upstream is told what to skip** (`9ca03aa`) | 14,000 to 20,000 | 11,000 to 13,000 | 0.8 to 1.0 s |

The two losers were a few lines each, and were not committed. In the story that came with it, 605 of 8,000 edits come twice, where 21,000 or more did.

With the cost bounded, borrowing could begin sooner. A wait usually ends by itself, so a member watches it for a quarter to half a round. A wait for a member whose latest edit is old will not, so since `401937a` a busy member borrows that at once. In
its story the held edit takes 130 ms, and took 350. We looked there because three long runs of `outage` had an edit of 0.3 to 0.75 s near the heal. **Five short heals of real processes showed no such stall with either code,** so that this was its cause is a guess.

## Serving a catch-up on one core

`outage` gives the bystanders many cores, so it could not show this. `outage --one-core-each --members 14 --records 14000000 --cut 180s --after 110s` does: each member makes 1,900 edits a
second and is 70 to 80% busy before it serves anything. We reckon that a replay at the full rate takes three tenths of a core more. One run each on a quiet machine.

| | p99 when normal | during the cut | during the catch-up | caught up in |
| --- | --- | --- | --- | --- |
| `7343b53` | 236 ms | 1.2 times that | 14.6 times | 102 s |
| `3155612`: even compaction, and a replay in slices | 118 | 1.6 | 27.3 | 96 |

**Slices did not help,** since the trouble was no long turn but a core with no idle time. In the first run one member's saves queued for 3.8 s. In the second one member's watch fell 3 s behind, and its saves 1.9.
The links did not queue for long enough to keep the replay away. So since `818aaf7` a machine of one or two cores reads its idle time from the kernel, and slows repair, by up to half, to keep a tenth of a core free.
With none at all it sends the asker elsewhere. The price is a slower catch-up from busy neighbours: one run at `d5d5c9e` took 154 s, the last 44 with no load.
We had given that run too short a time limit, which ended it during its final check. So it has no figures.

Later runs, on a shared machine, had fewer members that were as busy: `--one-core-each --skew 1`, with 10 or 8 million records and a cut of 70 or 50 s. One run each.

| | members, edits a second, and their CPU | p99 when normal | during the catch-up | caught up in |
| --- | --- | --- | --- | --- |
| `d40eea9` | 6; 22,000; 70% | 99 ms | 1.04 times that | 37 s |
| `dab7f94` | 5; 24,000; 78% | 87 | 1.38 | 35 |
| about `9d50b2e`: keep 15% idle, and slow to a quarter | 5; 24,000; 72%, as the host was quicker | 68 | 1.34 | 46 |
| `f567190` | 5; 24,000; 80% | 82 | 1.38 | 37 |

So a tenth is enough, and giving way further only made the catch-up longer. `08d583a` took that out again.

## What ran out in the ten-minute cut

At `1f8ca60` the writers' saves queued for 5 s late in a replay on disk, and not in memory, so we blamed the disk. We ran it again at `13ccf64` on ten cores, reading the disk's counters and each process's every 5 s. It missed again, at 9.4 times normal.

- **It was the cores.** In the slow minute the nine that the writers share with the load were under a tenth idle. The host had slowed: the same work took a tenth more CPU in every process. The disk was about half busy, and writes took 0.1 to 0.2 ms in all but one reading.
- **The catch-up is a small part of that.** By a profile it takes 0.26 of a core at the sender, of which 0.15 is zstd, where the load and the writers take 7.7. The same queues formed during the cut, with no repair at all, whenever we ran tests on those cores.
- **But it did not give way,** because only machines of one or two cores looked at their idle time. Since `08d583a` any machine does while it sends a catch-up. That can free only 1.5% of those nine cores.

It was not enough: at `f567190` the run missed again, at 55.6 times, on a busier machine. (With fifteen cores, `1e15533` [met it](../docs/performance.md#outage-one-member-cut-off).) The queue began before the heal, and so did the one in the 36-minute outage. In both the nine cores were still 7 to 9% idle.
In a shorter overload, stack dumps showed up to 207 of a writer's 256 requests waiting for the replica's turn. So we suspect a convoy when its holder loses the core, but have not shown it, and [a benchmark](the-tail-of-saves.md#what-lost) could not make one.

Reading the log in larger pieces would save a tenth of the replay's CPU, by the same profile, and was not built.
