# Stranded12: a fork is never found if the log has lost all that overlaps the other life

2027-01-05. Replaced by [finding forks](../forks.md). Narrowed on 2027-01-06. Written up by the developer who fixed [Stranded4](bug-stranded4-log-of-an-unknown-life.md).

**How it showed.** A machine was resumed from a snapshot. Its log lost all the new writes whose dots the first life had used too, and the rest were recovered.
If both lives had gone on with one running sum, only the second's amount counted, so the first life's increments since the snapshot were lost. Plain values were all kept.

**Cause.** The copies are of dots beyond the first life's end, so no digest was compared. They kept the origin's name, and their sum was taken for the later one of the same series (R22).

**What was done.** Edit recovery first gathers clues from the whole log: the hashes of the edits that each batch follows or replaces, and the sum that each increment goes on from.
If one of those is another edit here, or the record has a sum of the series between an increment and the one before it, the copies take the twin's name. So they do if the origin is known to have forked, and nothing shows their branch.
Where the sum before a copy is lost, nobody knows what the lives share. The twin's series then gets an *interim* offset of that sum, so that only the recovered increments count, until a rename brings the true one.

If the first life was out of reach, its holder finds the fork at their meeting. It asks which edits the copies go on from, and renames its own branch if it has another under one of those dots.

**What failed.** That was first done wherever the fork might lie. If the machine had lost an edit from before the snapshot too, the fork was put too early, and that edit's increment counted twice where it had counted once. Now each batch before the one that differs must be known to be common.

**What is left.** The sum that a copy goes on from is lost, and lies beyond the first life's end. The log and the peers then hold just what they would if the machine had never been resumed, and its log had lost both that sum and the first life's.
In that case the copy's total is right, and brings back the lost increments. In this one it lacks the first life's. Counting only the recovered increments would be safe in both,
but every ordinary recovery would then give up acknowledged increments that it now saves. That is far more common, so it was not done. Nor can a patch name all of its series' sums.

It also remains if the first life is out of reach at the recovery, and its first batch is not the one that shows the fork. And in format 1.

**Test.** `TestIncrementsOfBothLivesCountThoughTheLogHasLostAllThatOverlaps`, which first showed it, passes on the disk and in a shadow. So do `TestARecoveredIncrementShowsThatAnotherLifeHasGoneOnWithItsSum`,
`TestAForkIsFoundThoughTheOtherLifeHasNoBatchThatEndsInItsCopies` and `TestNoForkIsPutTooEarlyForCopiesThatOnlyGoOnFromIt`. `TestIncrementsOfBothLivesCountThoughTheLogHasLostTheSumThatWouldShowTheFork` is expected to fail.

**Cost.** A recovery that makes copies reads its logs once more in each pass, and the document of an increment that follows a gap. Under the twin's name, the increments of lost edits are lost with them. In format 2 an offset says whether it is interim.
