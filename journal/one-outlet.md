# Send by one outlet while a line is thin

2027-01-08. In force.

**The problem.** A depot's own edits exist on one disk until they leave. On 1 Mbit/s, with edits of which one copy needs 0.4, they fell behind by 0.8 s every second.
A depot on a line that was slower than the stream said that it was `ready` with a lag of 0, and blamed one sender after another.

## The causes

1. Every neighbour is one hop from the depot, so each subscribes to it: eight copies, or sixteen among 600 members.
2. Its summaries then show it ahead, and each neighbour asks it for a replay as well. There were 81 in 50 s.
3. Each socket holds 128 KiB that cannot be taken back, which is eight seconds of that line for eight links.
4. If the stream overfills the line inwards, several senders overflow its queue. The packets that are lost include the subscriptions that the depot's own edits wait for.

## What each change gained

Nine members, each in a network namespace, with one behind a token bucket of 1 Mbit/s that queues 100 ms. The figure is the longest that one of its edits took to be everywhere, in the worst run.

| change | no other writer | a stream of 4 Mbit/s inwards |
| --- | --- | --- |
| none | 46 s | 44 s |
| one outlet, and the other links are reset; a queue is judged when an acknowledgement comes | 5.8 s | 3.9 s |
| a queue is judged by the clock, since a starved link brings no acknowledgement | 2.1 s | 15.9 s |
| the depot also takes all by its outlet, and a late acknowledgement counts as a queue | 10.5 s | 2.4 s |
| the outlet's own link is reset too | 3.4 s | 3.5 s |

The rows have from one to thirteen runs, so the second owes its figures partly to luck. The slow runs of the fourth had an outlet whose TCP kept to a quarter of the line for five seconds after the losses. We took that for BBR's estimate, and did not trace it.

Three runs of 58 s each, before and after. A flapping line is up for 15 s and down for 10, and the depot's edits then need 0.2 Mbit/s. The time that the line is down does not count.

| scene | before: median run | before: worst run | after: median run | after: worst run |
| --- | --- | --- | --- | --- |
| steady | 45.1 s | 45.6 s | 2.3 s | 3.0 s |
| steady, with the stream | 40.9 s | 43.8 s | 2.4 s | 3.2 s |
| flapping | 14.8 s | 14.9 s | 2.9 s | 3.5 s |
| flapping, with the stream | 14.8 s | 14.9 s | 4.8 s | 5.2 s (missed) |

Before, the waits grew for as long as the run, or until the next cut. After a cut, up to two seconds go to the next call and two to the backlog.

Once the line is known to be thin, the median edit takes 0.2 s. The worst is the first second or two of an overload, or the backlog of a cut. `depot-lab bench thin` plays the same scenes through the lab's proxy.
In one run each it gave 3.2 s steady, 3.4 s with a stream of 2.8 Mbit/s, and 6.5 s flapping, which misses the 5 s. That was not traced.

**Wrong guesses.** Resetting the other links at every change of outlet starved a line behind a deep proxy, which keeps the bytes all the same. It is now done once, and never to a peer that is slow to shake hands.
A first draft made the spared links twelve hops longer, which would have put members out of each other's reach if many lines were thin at once.

**Not built.** The kernel knows what is unacknowledged, but not behind a proxy, and only on Linux. A thin member could drop its other links, but its neighbours would call again and again.
Above 32 Mbit/s nothing changes, since the outlet would then be swamped in its turn.

**Cost.** A byte or two in each control message, and up to four more messages a round on a busy link. A thin member's edits take one more hop, and every five minutes it tries all its links again, which delays them as the first overload did.
A member whose round trips are all over half a second counts as thin whenever it writes more than a trickle.

## Naming a line that is too slow

The lag was that of the edits which had been pushed, so a member that was pushed none had none. It is now also the age of the oldest edit that a summary has shown it to lack.
In the scene with a stream it said 48, 52 and 51 s when a record that is written four times a second was 43, 53 and 53 s old there. It named the stream as 4.0 Mbit/s.

A sender used to be left on a guess, since the asker could not tell whose line was slow. A probe of another peer tells, and throws nothing away: 17 members, one on 4 Mbit/s, now give up no transfer.
The asker's status names its sender, so one that has been left frees its snapshot after five rounds, where it took 600.

## One idle timeout, in place of windows, patience, knocks and turns

This was tried, and lost. The commit "transport: try one idle timeout for every connection" switches those four off, and the next takes that back.
Frames were not cut into chunks: any byte already counts against an idle timeout, and resetting a link gives up a large frame.

| the stories of slow lines and links | fail | what fails |
| --- | --- | --- |
| with the four mechanisms | 1 | a deep proxy: the first wrong guess above, since put right |
| one timeout of 5 rounds | 18 | no backlog leaves on 32 kbit/s, and no link is made on 2 kbit/s or with a round trip of 16 rounds |
| one timeout of 30 rounds | 7 | every backlog leaves, but a cut takes 30 rounds to notice, and a call that a proxy has swallowed misses the bound of 20 |

Nine of the 18 only set their scene by the patience that was switched off. The longer timeout is close. It needs routes and calls to give up on a connection long before the transport does, and that was not built.

So the mechanisms stay, and the slowest line that is supported is stated: 4 kbit/s for each neighbour.
With 16 neighbours, in one run each, a write of 1 MiB crossed 64 kbit/s in 370 s, where one copy needs 131 and release 1.1 took 405. One of 5 MiB crossed 1 Mbit/s in 49 s, where one copy needs 42.
[Transfers7](bugs/bug-transfers7-too-slow-for-a-handshake.md), [14](bugs/bug-transfers14-slow-line-behind-a-proxy.md), [21](bugs/bug-transfers21-knock-on-a-long-line.md) and [22](bugs/bug-transfers22-lost-call-back.md) are now [limits](../docs/guarantees.md#what-is-not-promised).
The tests of the first two, at 128 bit/s and behind a proxy that holds 45 minutes of the line, now pass with the remedy that the limit gives, which is rounds of 16 s. Those of the other two held the stated limits. The last three were taken up as bugs again after release 2.0: see their entries.
