# Transfers19: An asker waits up to 60 rounds for a dead sender to acknowledge a ping

2027-01-06. Open. Found by the random schedules. It is older than the fix of [Transfers7](bug-transfers7-too-slow-for-a-handshake.md): it shows with that taken out too.

**How it shows.** `UnevenMembers` at seed 9100042 does not converge in 20 rounds. Nothing is lost.

**Cause.** The sender loses power behind a cut, so nothing resets the connection. That has a [window](bug-transfers6-very-slow-line.md), in which a ping waits for earlier bytes to be acknowledged.
The asker's acceptance waits behind the ping. A write bears 60 rounds, since a read is expected to find a dead peer first, but nobody is reading yet.

**What was tried.** Nothing yet. `Conn.AwaitStandstill` beside the transfer would end the wait after ten rounds, but must not cut short the longer silence that a crawling frame is allowed.

**Test.** `TestAnAskerLeavesASenderThatDiedWhileItsPingWasOnTheLine` is expected to fail.
