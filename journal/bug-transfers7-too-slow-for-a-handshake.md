# Transfers7: No link is made on a line that is too slow for a prompt handshake

2027-01-05. Open.

**How it shows.** A real member with 16 neighbours on 32 kbit/s each way lost its links under a write of 256 KiB, and after 330 s had none: their calls filled its line. On 64 kbit/s it recovers.
In the simulation, where only the uplink is slow, a backlog leaves on 12 kbit/s, but two members on 2 kbit/s never link.

**Cause.** A handshake is about 2 KiB each way, and must end within five rounds. A member can ration its own, but each neighbour calls again as soon as its last call has failed.

**What was tried.** [Transfers6](bug-transfers6-very-slow-line.md) rations the handshakes. Callers could also rest, if their connection was slow to open and its handshake then failed; that was not built. Nor was a deadline that grows, which would delay the end of each cut behind a proxy that takes calls and says nothing.
The heartbeats of 16 idle links take 22 kbit/s with their headers.

Three changes were then tried, and none was kept.

| trial | the story | real members, 32 kbit/s, 256 KiB |
| --- | --- | --- |
| a smaller handshake, with no post-quantum key, once one has timed out | fails | not run |
| six times the deadlines and the silence, at a member whose handshake has timed out | passes | had not arrived after 466 s |
| the same at every member, always | not run | arrived after 225 s |

The second leaves the neighbours impatient, since their own lines are sound. The third would take 30 rounds to notice each cut. So the patience must be for one peer, and both ends must come to it, in a way that no stranger can bring about.

**What to do.** Every deadline and heartbeat goes by `--gossip-interval`, so a longer one serves a slower line.

**Test.** `TestAWriteCrossesALineThatIsTooSlowForAPromptHandshake` is expected to fail.
