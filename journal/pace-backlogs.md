# Pace a returning depot's backlog, and take late edits from a second source

2027-01-04. Replaced by [the protocol core](protocol-core.md) and [catching up](catching-up.md). Backlogs are still paced, for the reasons given here.

In this entry, *pressed* means overloaded.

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
backlog: about 15 s for these, by arithmetic. Larger runs are in [the runs on real machines](real-machines.md).

## What went wrong

The first version paced a backlog while any other origin advanced. Two backlogs then paced each other after all writes had stopped,
which broke the bound on convergence. A second reader found it, and only recent edits now count as others writing.

A story for the ending of long replays was written and dropped. It took 5 s, and counted three replays whether or not the sender's links queued, so it
could not tell. A later one, `TestTheSecondOfTwoLongReplaysMovesToAnotherPeer`, does test the hand-over.
