# Transfers21b: A very long line misses the bound after a cut

2027-01-09. Open. It is what remains of [Transfers21](bug-transfers21-knock-on-a-long-line.md).

**How it shows.** In the simulator, round trips of 2.7 and 4.8 rounds take 34 and 48 rounds to agree after a cut (B9). With one of over five rounds, or one that varies by over 5%, a dead call may still be borne for 300.

**Cause.** Three knocks must show that the call is dead, and a new link then takes several round trips.

**Why it is open.** No fixed number of rounds holds for every round trip. The knocks could be fewer, at the risk of ending sound calls on a line with a queue.

**Test.** `TestMembersAgreeWithinTheBoundAfterACutOfAVeryLongLine` is expected to fail.
