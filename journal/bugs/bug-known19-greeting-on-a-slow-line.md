# Known19: An old image answered while its slow line was connecting

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the known issues.

**How it showed.** At 4.8 kbit/s, a disk image that had been put back gave old answers for three seconds.

**Cause.** A start stopped waiting for a call after five rounds, and for all calls after 17, though bytes were arriving.

**Fix.** An overdue call is still waited for if its peer has begun to answer, or if other handshakes are filling the line. The wait goes on while the calls bring 125 bytes a second, for five minutes at most.

**Test.** `TestAnOldImageWaitsForAnAnswerThatIsArrivingSlowly`.

**Cost.** A restart on such a line serves later, by the time that its first link takes.

**First try.** Counting only the call's own bytes passed on real processes, and failed in the simulation. There the answer queued behind the peer's own hello, and the peer gave up the first handshake.
Waiting for such a peer until it gave a clock let its refused calls keep a sound member silent, in `TestASecondLifeThatNoPeerCanJudgeWaitsAndSpreadsToNobody`. So a slow call that fails leaves two rounds for the next.
