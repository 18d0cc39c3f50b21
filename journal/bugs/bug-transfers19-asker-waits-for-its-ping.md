# Transfers19: An asker waits up to 60 rounds for a dead sender to acknowledge a ping

2027-01-06. Fixed. Found by the random schedules. It is older than the fix of [Transfers7](bug-transfers7-too-slow-for-a-handshake.md): it shows with that taken out too.

**How it shows.** `UnevenMembers` at seed 9100042 did not converge in 20 rounds, nor `Documents` at seed 726099 in one play of three. Nothing was lost.

**Cause.** The sender loses power behind a cut, so nothing resets the connection. That has a [window](bug-transfers6-very-slow-line.md), in which a ping waits for earlier bytes to be acknowledged.
The asker's acceptance, or its word that it is done, waits behind the ping. A write bears 60 rounds, since a read is expected to find a dead peer first, but nobody is reading yet.

**Fix.** Whoever calls for a state delta or a repair hangs up once a write has waited for its window with nothing acknowledged, and no read beside it, for twice the silence that is borne: ten rounds as a rule.
Five are enough if that peer has since made a prompt handshake, or another has the edits. A read that waits is left to judge, so a crawling frame keeps its longer silence.
The end that answers is not judged so, since its caller may only be slow to read.

**Tests.** `TestAnAskerLeavesASenderThatDiedWhileItsPingWasOnTheLine` and `TestAWriteThatNobodyAcknowledgesIsStuckUnlessAReadWaitsBesideIt`. Seed 726099 passed 50 plays of 50.

**Cost.** Such a connection no longer outlives a cut of over ten rounds. A state delta then resumes on a new one, as it does when a read meets the cut.
