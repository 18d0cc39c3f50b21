# Stranded7: copies that are made out of reach of a rename show twice

2027-01-05. Open.

**How it shows.** A machine was resumed from a snapshot, and some of its second life's writes reached another member. Its log then loses an early one of those, and it recovers the rest while no member that has heard of a rename is in reach.
Once all have met, the writes that had spread show twice. Nothing keeps their increments from counting twice, or the copy of one that has been deleted from showing.
In a [shadow](bug-disks11-read-only-and-damaged.md) it is enough that the neighbour which has them has yet to rename them, and replicas have then been seen to differ under equal clocks.

**Cause.** A copy names its original for good (R12, R15): by the origin's old name, or by its twin if the first life is in reach. The holders of the originals give them a third name, from the digest of the branch's first batch, which is the one that the log has lost.
Nothing takes two names for one edit. And where a copy came after its original and before the rename, the clock covers the old name though no record has it.

**What was tried.** Copies under the twin's name were made to wait until the member had caught up. Its edits then stayed on its disk for as long as any depot was away, which R16 forbids.
And it changed nothing where neither life was in reach, since nothing there shows that the machine was resumed.

**What might do.** A replica that covers an edit under both names, with one mark, would drop the copy's version, and take a removal of either for one of both. That must hold for running sums and state deltas too. It was not built.

**Test.** `TestCopiesShowOnceThoughNobodyInReachKnewOfTheRename` shows the doubled value, and `TestReplicasAgreeThoughAShadowsCopiesCameToOneHolderOfABranchBeforeItsRename` the replicas that differ. Both are expected to fail.
