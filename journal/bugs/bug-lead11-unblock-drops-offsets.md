# Lead11: After an unblock, a replaced increment counted again

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** A write that had set a counter was unblocked. The lost increment that it had seen was then made again, and counted (D27).

**Cause.** The home dropped any offset beyond its stream's receipt.

**Fix.** A write now [waits for such a label unless it may be lost](bug-known1-forged-bans.md), so the offset is always kept.

**Test.** `TestAnUnblockedWriteStillReplacesTheIncrementsThatItDidNotWaitFor`.
