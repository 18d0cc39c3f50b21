# Stall2b: A sender that hangs after its offer, or a second one, breaks the bound

2027-01-09. Open. It is what remains of [Stall2](bug-stall2-sender-with-a-hung-disk.md).

**How it shows.** Each such sender adds 30 rounds (B9). That doubles once every neighbour has hung. A second sender with a slow disk is kept for about 160. Nothing is lost.

**Cause.** A member takes one state delta at a time, and cannot tell a sender that has hung from one that pauses.

**Why it is open.** A cap on the doubling would be worse. If every sender pauses for longer than the cap, each is left in turn, and no transfer ever ends: `TestASenderThatOnlyPausesIsNotLeftForEver` has that case. As it is, a wait is about as long as all the earlier ones together.
The cure is to keep the first transfer while a second sender is tried. That needs two stages on the disk, and was not attempted.

**Test.** `TestASenderThatHangsAfterItsOfferIsLeftWithinTheBound` is expected to fail.
