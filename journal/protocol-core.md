# Make every decision of replication in a pure state machine

2027-01-05. In force, but a repair now [takes turns with calls](copy-in-turns.md), and neighbours follow [a plane](two-hops.md).

**The problem.** At `00cc468` one type, `Gossip`, decided how edits spread and how gaps were repaired. It had 116 methods, one mutex that was taken in 39 places, and 90 constants in its package.
A repair crossed 13 files, and its phase was six booleans. Each of its 25 mechanisms came from a real incident, and nothing could say whether it still helped. With 13 of them switched off at once,
600 schedules passed, because the simulation has no processor time.

## Options

| | |
| --- | --- |
| Split the type, and keep the mechanisms | The files get shorter, but the decisions still depend on how goroutines interleave. Not built. |
| Move the edits' bytes through the state machine too | One goroutine would read, code and apply every link's edits, and a simulation would have to carry them. Not built. |
| **A state machine for the decisions, in the manner of etcd's raft, and streams beside it** | Chosen, in `032f62c`. |

`protocol.Core` takes events and the time, and returns orders. It has no goroutine, lock, clock or global source of chance, and a test of its imports keeps it so. It learns of edits only by their
counts. Package `stream` moves the bytes, `delta` moves snapshots, and the shell turns what happens on sockets into events. What a link is owed is kept as sets of things that changed, and is taken
when the link can be written to, so a slow link has no queue. [The protocol](../docs/protocol.md#spreading) describes the result.

## What replaced what

| now | in place of | the incident's story |
| --- | --- | --- |
| a subscription, in a live or a catch-up lane | push, replay on a connection of its own, favoured replay, backlog, the pause for a wide gap | `TestAnOutagesBacklogIsSentOnce`, `TestAGapIsRepairedWhileABacklogIsStillComing` |
| one ranking of sources, reviewed as a replay runs | whom to ask, the search of logs, a sender that ends a long replay | `TestTheSecondOfTwoLongReplaysMovesToAnotherPeer`, `TestALargeGapIsSoughtInOnlyAFewLogs` |
| one hedge | borrowing, and the bypass of a silent link | `TestLiveEditsDoNotWaitForABacklogOnASlowLink`, `TestEditsGoRoundABusyLinkThatStallsBeforeRoutesChange` |
| one load score | pressed, swamped, starved, hurried, and shedding | `TestAMemberWhoseFullCoreMakesItLateLeavesRelayingToOthersUntilItHasRoom`, `TestAStateDeltaComesFromThePeerWithMostTimeToSpare` |
| one budget with priorities (`0edcb68`) | the pacer, slack, chores and rests | `TestAStateDeltaKeepsToTheRepairRate`, `TestADepotServesItsCrewsWhileItCatchesUp` |
| nothing | the stretched linger, gathered reads and shared frames | none: they served hundreds of members on one machine |

The change altered no story's limits. Three unit tests went with the search of logs and a replay's share, whose constants they restated.

## What it did not do

**The code did not get smaller,** which was one of the aims. These are lines of Go, without tests.

| | `00cc468` | `205c471` |
| --- | --- | --- |
| decisions, streams, state deltas and the shell | 4,163 | 5,163: the core 2,381, streams 348, state deltas 899, the shell and its framing 1,535 |
| connections, and the coding of edits | 650 | 988 |
| leaving a slow sender; repairing damaged ranges | none | 461 |
| the watermark, and what a member knows of its disk | 845 | 1,202 |
| methods of the largest type | 116 | 49 |

Much of the growth is new work: R13, R16, R17, calling back, credit, and replays from several sources. But `032f62c` alone added 800 lines, since events, orders and the shell's
translation of them have to be spelled out. What was gained is that the decisions can be read in one package, and [run without the rest](../internal/replication/protocol/core_test.go).

## What went wrong

- How a source had fared was kept on its link. A slow transfer starves the link, which is then replaced, so the same sender was asked again (`f423c2a`).
- Every peer that met a returning member asked it for its backlog, and dozens of strangers have been calling it. Now only a peer whose route to it is that link does (`dc556fb`).

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

Package `replication/protocol` makes every decision in this section and the next. It is a state machine with no goroutine, lock or clock: events go in, and
messages and orders come out. The numbers given here are its defaults, which are all in `protocol.Tuning`. No promise depends on any of them.

**The overlay.** From 57 members on, each has a point in a projective plane, and keeps links to those whose points are orthogonal to its own. Any two members are then within two hops, and one has about 28 neighbours among 600 and 34 among 1,000.
Two of those are its neighbours on a hashed ring. A smaller cluster has four such rings, and so 8 neighbours. All this follows from the roster. One member more or fewer changes few links, except at the eight sizes where another plane fits.
Links are TCP with mutual TLS 1.3, and carry each value [as its origin encoded it](../docs/protocol.md#storage). An edit's dots, time, author and key are coded against the edits before it on that link.
The handshake agrees on [the format](../docs/protocol.md#storage) of all that is sent.

**Subscriptions.** A member is sent only the edits that it has subscribed to. The sender serves a subscription with a cursor into its log, so a slow subscriber costs no memory
and holds up nobody else. Each link has two lanes, whichever end opened it.

| lane | a subscription names | it lasts | backpressure |
| --- | --- | --- | --- |
| live | some members, and the subscriber's clock for them | until a route changes | TCP's |
| catch-up | two clocks, from and until | until that gap has been sent | the subscriber grants credit, in edits |

**Thin lines.** Each control message acknowledges the bytes of its link. If those of most links have waited for 0.7 rounds though both ends were ready, and some still move, the member's line is *thin*, for the next 300 rounds.
So is the line of a member that is falling behind while messages queue. Neither holds above 32 Mbit/s. A thin member resets the links that have a queue, and names one neighbour as its *outlet*.
Routes by its other links count six more hops, in both directions, and a peer asks it for no repair while it has another route to it. So each edit crosses the line once, in frames of about 8 KiB. It takes another outlet when its own is not live, or is silent for two rounds.

**Lag.** A member remembers what its neighbours' summaries showed that it lacked, and its lag is the age of the oldest that it still lacks. To that it adds the time for which summaries wait behind edits that it is too slow to read. Every ten rounds it compares the bytes that it received with those that the other members' new edits come to.
It is *falling behind* if it has twice running got no more than they need, and its lag has grown.

**Large batches.** A batch is one frame, and part of a frame is worth nothing. So once a link has failed under a batch of over 128 KiB, such batches go to that peer only while fewer than two others are slow
to leave, and the first neighbours to get one pass it on. A member whose line is full of one asks nobody else for it. For five minutes after losing one that was arriving slowly, it bears six times the usual silence within such a frame.
A frame of over 2 MiB waits on the disk until it is whole, and two at a time are then held in memory. If the disk will not take it, it waits in its sender's socket, until one of those is delivered or has had half a timeout.

**Slow lines.** TCP keeps a few packets of each connection on the line, and those of many links can make a queue that is longer than the silence which a link bears. So once a connection has ended with 4 KiB unacknowledged,
the next ones to that peer have a *window*. It begins at 1 KiB, is fitted so that its bytes queue for half a round, and ends once 32 KiB have passed in time. A short write there waits for earlier bytes that are late.
The kernel tells what is unacknowledged, so this needs Linux, and does nothing behind a proxy that acknowledges for the peer.
A member does not call a peer again while the two are still comparing their branches, unless no byte of that has arrived for ten rounds.

**Slow peers.** A call for a link goes on past its timeouts, for up to 300 rounds, since only its end can show that its line is slow and not cut. That holds for each neighbour, and for one other member at a time.
Meanwhile the caller *knocks*: it sends five bytes on a new connection, which every release refuses. A prompt refusal shows that the silent call is in no queue, so that is made afresh.
A member waits as long for up to 48 callers, but only while its own calls fail or are slow too, or some peer is slow.
A peer is *slow* once a secure connection has opened with one wait of half a timeout and another of a fifth, or has fallen silent while young and the rest of its bytes have then come bit by bit. Each end finds that out for itself, and nothing is sent about it.
Connections to a slow peer have a window, and bear four times its longest wait, from 30 rounds to 300. Both ends knock during such a silence too, and a prompt handshake counts as a knock. A peer stays slow until five minutes have passed with no long wait and no overdue call.
A sound peer that has stalled twice counts as slow too. So a call for a repair tries both directions at once after five rounds, and gets only the usual time if a new link comes, or if its peer's link is quiet while a prompt one is ahead.
A handshake or a proxy's queue of over 300 rounds is taken for a cut, which sets [the slowest line that is supported](../docs/guarantees.md#what-is-not-promised).

**Phases.** Every control message gives its sender's phase. Where several would fit, a member is in the last.

| phase | the member | takes live edits | relays |
| --- | --- | --- | --- |
| live | is level with its neighbours, apart from small gaps | yes | yes |
| joining | has not been level since it last had no links, or was in a later phase | yes | no |
| catching up | is replaying an outage's gap | no | no |
| refused | needs a full resync (R11) | no | no |
| receiving a delta | has a state delta part-way in (R8) | no | no |
| halted | has a disk that is full or has failed | no | no |

**Routes.** Neighbours tell each other their distance in hops from every member, as in distance-vector routing. A member subscribes to each other member's edits at the neighbour
that is nearest to it. So every member's edits follow a shortest-path tree, and each edit arrives once. A hash breaks ties, which spreads the sending evenly.
A route counts three more hops if its link is slow or has missed its heartbeats, or if it is relayed by a member that is overloaded or whose messages have lately queued for a quarter of a round. When a link closes, the trees mend in a few round trips.
While edits are queueing here or at many neighbours, every link is late and a change of route only adds work. So those judgements stand as they were, unless a link is silent for three rounds.

**Heavy streams.** In two hops, a relay sends an edit to nearly all its neighbours. So while one member's edits come at over 1,500 a second, every other keeps its route for them to about 8 of its links, chosen by a hash. That tree is deeper, and fills no relay's line.

**Load.** Each member tells its neighbours one score, from 0 to 100. It is the share of its processor that a repair could not have, or its own clients' edits against 3,000 a second
if that is more. It is 100 while messages queue on most of its links. From 88 the member is overloaded, for ten rounds at least and until it is under 65. Routes, hedges and the choice of a source for a repair all go by this score.

**Hedges.** Through a few busy records, one member's late edits can make every origin wait (R3). The neighbour that pushed a waiting edit has what it waits for.
So once an edit has waited for 75 ms, or 225 for a heavy stream, the member also subscribes to the late member at that neighbour, for a round. When a busy link has been silent for 85 ms beyond its linger, all that it carries is
hedged at the next best neighbours that are not silent too, until it speaks again or for a round. A member's edits never have a third source. Nothing is hedged while edits are queueing here or at many neighbours, or while this member's cores are full, since a second copy would add to that.

**Linger.** An idle link sends an edit at once. A busy one gathers edits into a frame for 5 to 50 ms, by the rate of edits and the size of the cluster.
A member sends at most 1,200 frames a second, so a heavier load makes them fuller. A one-core member with over 10,000 edits a second reads its links together, at most 12 ms apart. With 600 members at full load the linger is about 23 ms.
In a large cluster, a link to or from an overloaded member lingers twice as long, since frames are the one cost that such a member can still be spared.

**Anti-entropy.** On connecting, neighbours exchange whole clocks, and then each round a summary of the entries that changed. A link
spells out each origin once, so an entry in a clock, a subscription or a report then takes about two bytes. A report's clock
is sent as its difference from the last on that link, which is next to nothing once edits have stopped. Differences at or below the sender's
watermark are left out, so there a relayed report may say more or less than its author did; the same link brings that watermark.
If some origin that a neighbour is ahead on stands still for a round, or the neighbour stays ahead
for five, the member [repairs](../docs/protocol.md#repair) the gap. While edits are queueing it waits up to 30. The live lane is only for speed: summaries and repair alone converge.

**Bridges.** A member also dials strangers, which are members that are not its neighbours, if it has no route to them. With no link at all it tries twice as many each round, up to a
twelfth of the cluster. It tries one a round if it has lost a neighbour or has just made a bridge, and one in 16 rounds otherwise, or while over a third of its peers, and two at least, are catching up and so relay no routes.
If more than 128 calls are connected and unanswered, the oldest is dropped. A link to a stranger is a bridge, and is closed after two rounds if the stranger is nearer by another way.
A spare one is closed after 60 rounds, and made again as soon as there proves to be no other way.

**Members that can only call out,** as from behind NAT, are full members. Whoever wants a connection to one asks for it over their link, and the member calls back.
A node tries first whichever direction did not last fail. Two such members cannot link, so one with no callable neighbour finds a stranger instead. A node takes up to 24 links from strangers, and beyond those one from every member that it has no route to.

**Unsent edits** are a member's own that no other member's report covers. If none of them has left for 15 rounds, the member says so in its status and its reports, and nobody lists it as current.

**The bound.** Once the links are back and writes stop, replicas are identical within 20 rounds, plus
the time that the links need to carry the bytes owed, and that a sender needs to [read what it has stored since the gap began](../docs/guarantees.md#what-is-not-promised). Any connected set of members converges, but if
two large groups are joined only by a pair that are not neighbours, finding that pair can take longer.
The bound also assumes CPU to spare.
