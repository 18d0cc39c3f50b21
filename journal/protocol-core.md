# Make every decision of replication in a pure state machine

2027-01-05. In force.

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
| one load score | pressed, swamped, starved, hurried, and shedding | `TestAMemberWhoseCoreIsFullLeavesRelayingToOthersUntilItHasRoom`, `TestAStateDeltaComesFromThePeerWithMostTimeToSpare` |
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
