# Transfers7: No link is made on a line that is too slow for a prompt handshake

2027-01-05. Open.

**How it shows.** A real member with 16 neighbours on 32 kbit/s each way lost its links under a write of 256 KiB, and after 330 s had none: their calls filled its line. On 64 kbit/s it recovers.
In the simulation, where only the uplink is slow, a backlog leaves on 12 kbit/s, but two members on 2 kbit/s never link.

**Cause.** A handshake is about 2 KiB each way, and must end within five rounds. A member can ration its own, but each neighbour calls again as soon as its last call has failed.

**What was tried.** [Transfers6](bug-transfers6-very-slow-line.md) rations the handshakes. Callers could also rest, if their connection was slow to open and its handshake then failed; that was not built. Nor was a deadline that grows, which would delay the end of each cut behind a proxy that takes calls and says nothing.
Neither would do alone, since the heartbeats of 16 idle links take 22 kbit/s with their headers. Such a depot would have to keep fewer links.

**What to do.** Every deadline and heartbeat goes by `--gossip-interval`, so a longer one serves a slower line.

**Test.** `TestAWriteCrossesALineThatIsTooSlowForAPromptHandshake` is expected to fail.
