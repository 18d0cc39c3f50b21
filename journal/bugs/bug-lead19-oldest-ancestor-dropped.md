# Lead19: After 64 starts, an edge showed a replaced value beside its own

2027-01-09. Open. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** A van replaced a value in each of 70 starts, at a cut-off home that then lost its disk. Another edge showed the first value beside its own write (B5).

**Cause.** A list of ancestors kept the latest 64.

**Fix.** Partly. The last place now keeps the oldest, which was stable, and so is what comes back when a whole chain is lost. A value from the middle of a chain still shows if it had not reached every member, and 63 later ones are lost.

**To avoid it.** After a member has lost its disk, resolve any conflict that an edge shows by reading the key there and writing it again.

**Test.** `TestAnEdgeHidesASurvivorFromTheMiddleOfALongChain` is expected to fail. `TestAnEdgeHidesTheSurvivorOfAChainThatWasLostWholeHoweverLong` shows the part that is fixed.

**What failed.** To keep every ancestor until its removal is stable would let a key's metadata grow without bound (B20).
Keeping the oldest 32 and the latest 32 was built. It passed that test, and failed once 40 values had spread before the cut.

**Why no bounded list will do.** When the van returns, its writes are made again one by one under new dots, and it may lose its link after any of them. So any of the chain may be the survivor, and only its label says that it is an ancestor. Each start draws its stream at random, so the list must grow with the starts.
What is left to try is a name for a stream that says which it follows, which is a new format.
