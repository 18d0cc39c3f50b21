# Transfers14: A backlog does not leave on a very slow line behind a proxy

2027-01-05. Open.

**How it shows.** As [Transfers6](bug-transfers6-very-slow-line.md) did, if a TCP proxy stands between a member and its slow line, or the member does not run on Linux.

**Cause.** Windows and turns go by what the kernel says is unacknowledged. A proxy acknowledges at once, and other systems are not asked.

**What was tried.** Nothing yet. Windows could go by acknowledgements from the peer itself, which is a new frame. Handshakes have none to go by.

**What to do.** Let the member's own TCP cross the line, by forwarding its port, or give every member a longer `--gossip-interval`.

**Test.** `TestABacklogLeavesADepotOnAVerySlowLineBehindAProxy` is expected to fail.
