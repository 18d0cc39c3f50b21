# Transfers11: A stranger could hold every turn for a handshake

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A stranger called a real member four times a second, and acknowledged no answer. A neighbour that could only call out had no link after 42 s. With release 1.0 it linked at once.

**Cause.** [Transfers6](bug-transfers6-very-slow-line.md) has handshakes take turns once one has timed out with its bytes on the line. Anybody could bring that about, and then keep the one place.
A handshake that waited for its turn also outlasted the dropping of its socket, so a flood was no longer held to 256.

**Fix.** One that has waited for a round sends its first byte. If that arrives promptly, and no place has been given up meanwhile, the line is not what holds the others up, and it goes on without a turn. One that is dropped ends at once.

**Tests.** `TestStrangersWhoTakeNoAnswerKeepNoMemberFromItsHandshake` and `TestAHandshakeThatIsDroppedNoLongerWaitsForItsTurn`.

**Cost.** One small packet for each handshake that waits. Such strangers still delay a handshake by a round.
