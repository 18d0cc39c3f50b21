# Transfers7: No link is made on a line that is too slow for a prompt handshake

2027-01-06. Replaced by [a stated limit](../one-outlet.md). Most of it is fixed. Found by its developer while fixing [Transfers6](bug-transfers6-very-slow-line.md).

**How it showed.** A real member with 16 neighbours on 32 kbit/s each way lost its links under a write of 256 KiB, and kept none after that: their calls filled its line. In the simulation two members on 2 kbit/s never linked.

**Cause.** A handshake is about 2 KiB each way, and had to end within five rounds. A member could ration its own, but each neighbour called again as soon as its last call had failed.

**What was tried first.** None of these was kept.

| trial | the story | real members, 32 kbit/s, 256 KiB |
| --- | --- | --- |
| a smaller handshake, with no post-quantum key, once one has timed out | fails | not run |
| six times the deadlines and the silence, at a member whose handshake has timed out | passes | had not arrived after 466 s |
| the same at every member, always | not run | arrived after 225 s |

The second leaves the neighbours impatient, since their own lines are sound. The third would take 30 rounds to notice each cut. So the patience must be for one peer, and both ends must come to it, in a way that no stranger can bring about.

**Fix.** A call that is overdue is no longer given up and made again. It goes on, and a knock of five bytes beside it finds the end of a cut. Its own waits then show both ends that the other is slow, and they bear more silence from that peer alone.
[The protocol](../../docs/protocol.md#spreading) has the rules, under "Slow peers". No frame has changed, and release 1.0 takes a knock for a bad handshake.

These are single runs of 17 real members, with one behind a router that queues 50 packets.

| line and write | before | after |
| --- | --- | --- |
| 64 kbit/s, 1 MiB | 315 s | 405 s, and 420 s |
| 32 kbit/s, 256 KiB | not after 600 s | 270 s; 260 s in format 1 |
| 16 kbit/s, 64 KiB | not run | 475 s |
| 8 kbit/s, 16 KiB | not run | no link after 700 s |
| 64 kbit/s, 256 KiB, neighbours of release 1.0 | not run | 225 s |
| 32 kbit/s, 256 KiB, neighbours of release 1.0 | not run | not after 700 s |

**Tests.** `TestAWriteCrossesALineThatIsTooSlowForAPromptHandshake`, the stories in `patience_test.go`, and `TestFewCallersAreWaitedForAndOnlyWhileOwnCallsFail`.

**Cost.** A cut of a slow peer's link takes 30 to 300 rounds to notice. An end that can call notices sooner, once the line is back. Two cuts or stalls within one opening make a sound peer count as slow for five minutes: see [Transfers18](bug-transfers18-stalled-peer-held-repair.md).
The backlog on 64 kbit/s takes a third longer. While a member's own calls fail, strangers can hold 48 handshakes open for 300 rounds. Each silent call takes a second socket for its knock.

**What is left.** Nothing is waited for beyond 300 rounds. In the simulation, which has no packet headers, a link is made on 64 bytes a second for each neighbour, very late on 32, and never on 16.
Every deadline and heartbeat goes by `--gossip-interval`, so a longer one serves a slower line. `TestAWriteCrossesALineOfAFewBytesASecond` is expected to fail.
