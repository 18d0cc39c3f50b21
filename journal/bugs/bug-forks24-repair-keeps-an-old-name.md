# Forks24: A repair keeps a renamed branch's old name, and loses the other life's write

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the fix of Forks20, in the simulation. Both lives of a resumed machine wrote one key under one dot. After the rename, a block of the rename's table was damaged. The repair ended with nothing reported, and that member lacked the first life's write.

**Cause.** With the rename's removal lost, the store folds two versions of one dot and keeps the older. A backdated repair then prefers its own to the peer's. An accepted loss has the same flaw.

An accepted loss also brought back a replaced value under its old name, since the other life's edit made the clock cover that dot.

**What was tried first.** Backdating no repair once any fork is known passes the story. It was not taken, since every later repair at such a member would need a peer that is level with it, and it does not reach an accepted loss. Dropping only the doubled version loses the write in another way.

**Fix.** A dot is added twice with different marks only if a rename between the two has been lost, so the fold now keeps the later, in narrow records and wide.
That leaves an old name that nothing lies over. A repair drops it if a copy that is exact in that dot has another mark there, or if the trails have. It does so for its own remnants, and for a peer's.

**Test.** `TestDamageToARenamesTableUncoversNoValueUnderItsOldName`, which first showed it, and `TestARepairPrefersTheOtherLifesWriteToAnOldName`, `TestAnAcceptedLossKeepsTheOtherLifesWriteAboveAnOldName` and `TestAnAcceptedLossBringsBackNoValueUnderItsOldName`.
Past the trails, an accepted loss may still keep an old name that no copy contradicts. Its removal was in the damaged block, so that is [what accepting a loss means](../../docs/guarantees.md#what-is-not-promised).

**Cost.** A repair reads the trails once for each version in its range whose dot was used twice, under the write lock, unless the good copy has that dot. It was not measured. A cluster that has had no fork pays nothing, and no format changes.

**A spoiled scene.** The case of 40 KiB in `TestAnAcceptedLossKeepsTheOtherLifesWriteAboveAnOldName` failed about once in 500 runs, and was dropped for a while. No sound write was lost. A compaction had put both values into one block before the story damaged it, so the loss that it accepted was of both.
Of 440 runs that listed the tables, the only one that lacked the write was the only one in which they had been merged. With compactions forced, 10 runs of 10 had both values in one block, and lacked it.
The narrow case passed when merged, but not in the scene that it is about, and the other two stories with that scene were as exposed. All three now hold that member's compactions until the damage is done. The case is back, and they pass with compactions forced too.
