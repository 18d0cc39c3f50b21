# K14: A set left the increment that its own context had seen

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

**How it showed.** Add 5, add 3, and set to 100 with the second answer's context: the counter was 108.

**The cause.** The 3 went into one running sum with the 5, which that context had not seen. An offset takes a sum from its start, so the context left the whole sum out, and said nothing.

**The fix.** The context marks such a sum, and a write that would replace it is refused. A series for each client would be exact, but would grow with every increment that has no context.

**The test.** `TestASetWithTheContextOfAnIncrementReplacesThatOrIsRefused`. The slow model now uses the context of every increment too.

**The cost.** That write gets 428, and must read first.
