# Stranded7: copies that are made out of reach of a rename show twice

2027-01-05. Replaced by [finding forks](../forks.md). Narrowed on 2027-01-06. Written up by the developer of the shadow; the record does not say who saw it first.

**How it showed.** A machine was resumed from a snapshot, and some of its second life's writes reached another member. Its log then lost an early one of those, and it recovered the rest while no member that had heard of a rename was in reach.
Once all had met, the writes that had spread showed twice, their increments counted twice, and the copy of one that had been deleted showed.
In a [shadow](bug-disks11-read-only-and-damaged.md) it was enough that the neighbour which had them had yet to rename them, and replicas then differed under equal clocks.

**Cause.** A copy named its original for good (R12, R15): by the origin's old name, or by its twin if the first life was in reach. The holders of the originals give them a third name, from the digest of the branch's first batch, which is the one that the log has lost.
Nothing took two names for one edit.

**What failed.** Copies under the twin's name were made to wait until the member had caught up. Its edits then stayed on its disk for as long as any depot was away, which R16 forbids.
And it changed nothing where neither life was in reach, since nothing there shows that the machine was resumed.

**What was done.** A stretch of copies is now renamed as a branch is, in one pass and one durable step, once hashes show that its edits have a later name. Names only go from the twin to the origin to a new name, so all holders come to the same.
The proof is the stretch's first and last batch, and the earlier edits that it names, which its trails keep. It is looked for after each rename and at each meeting, and no batch or state delta brings an edit under a second name meanwhile.
A copy that goes on with a running sum also names its parents, and the last original before it, since it may share no batch with what has spread.

A first version of this made new bugs, which random scenes found before it landed. Each has a scene of its own now:

- It gave copies the origin's name at a holder of the first life, which ended inside their first batch. Replicas differed.
- A counter that was removed before the rename took the second life's amount off the first life's sum, and went below zero. Now only what the lives are known to share is taken off.
- A stretch that began before the fork was never renamed. Now its later part is.

A shadow also made its copies again, and renamed them, in every round if the branch had been renamed twice. Edit recovery now looks under every new name.

Of 600 random scenes that had counter removals and any loss after the snapshot, 106 went wrong before this and Stranded12's change, and 4 after. Those were among the 106.

**What is left.**

- The log has lost the sum that a copy goes on from, and no disk has that or any other edit of the branch that the copy names. An increment that had spread then counts twice. No recovery can tell this from a machine that was never resumed: see [Stranded12](bug-stranded12-lives-that-do-not-overlap.md).
- The machine has also lost an edit from before the snapshot, and so has no digest at the fork. A holder of the first life that meets only its copies puts the fork too early, another that meets the second life's originals puts it in its place, and the first life shows twice.
- The proof needs trails, which [expire](bug-forks1-trail-out-of-reach.md), and format 2.

**Test.** `TestCopiesShowOnceThoughNobodyInReachKnewOfTheRename` and `TestReplicasAgreeThoughAShadowsCopiesCameToOneHolderOfABranchBeforeItsRename`, which first showed it, pass. So do `TestCopiesTakeTheNameThatOthersHaveGivenToTheirBranch`,
`TestACounterThatIsRemovedBeforeItsCopiesAreRenamedKeepsTheOtherLifesIncrements` and `TestTwoLivesAndADamagedLogAtRandom`, which takes `-lives N` for a long run.
`TestAnIncrementCountsOnceThoughTheLogHasLostAllThatTiesItsCopyToItsBranch` and `TestAFirstLifeShowsOnceThoughOneHolderFindsItsForkByCopiesAndAnotherByOriginals` are expected to fail.

**Cost.** Every holder of such a stretch stops for one more pass over its records, and drops its log. Once a cluster has had a fork, each meeting reads the trails of that origin's stretches.
The copy of an increment is some 50 bytes longer. In format 2 the record of a fork has four more numbers, and a meeting may ask more questions.
