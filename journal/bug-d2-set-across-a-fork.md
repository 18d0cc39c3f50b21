# D2: A set of a counter across a fork gives a wrong total

2027-01-05. Open.

A set leaves an offset for each running sum that its context saw, and an offset names its series by dots alone. After a machine was resumed from a snapshot, that went wrong in several ways. These are fixed:

- A context that was read on the branch that is later renamed left what the branches share. The set now replaces that too, or is refused if the record no longer shows it. `TestASetThatWasReadBeforeAForkWasMendedReplacesWhatItSaw`.
- A context lost a doubled sum once that had left the record. [C11](bug-c11-removals-across-a-fork.md) keeps it.
- A context from one life was used at a holder of the other, or after its sum had gone from the renamed branch, and its offset took the wrong increments. That set is now refused with `read the document again`. It works once the member holds the sum that was seen. The context's other fields are replaced as usual.
  `TestAContextFromOneLifeReplacesItsFieldsAtTheOtherAndNoCounter`, `TestASetWithAStaleContextOfTheRenamedBranchIsRefused`.
- A set was made at a member that had neither life's edits, so nothing there showed a fork, and its offset was taken off the other life's increments. In format 2 such an offset carries its sum's mark.
  The set also leaves a pending removal of that sum, and whoever settles that under another name moves the offset there, by an ordinary edit. If the dot has come as another edit's and the sum has not, the offset becomes a conflict with `null`, until the sum comes or the counter is set.
  Such a set cuts nothing that is held of the series, which may be the other life's (`TestASetThatSawALongerLifeCutsNoSumOfTheOther`). A rename leaves a marked offset of the other branch alone, and no origin goes on from one. `TestASetAtADepotThatHoldsNeitherLifeReplacesWhatItSaw`, `TestASetAtADepotThatHoldsNeitherLifeIsExactWhicheverItMeetsFirst`, `TestASetThatSawALostLifeIsAConflictUntilTheCounterIsSetAgain`.

That costs seven bytes for each offset of a sum that has not arrived. The correction is made in the next round, and until the round after that a read there shows the conflict, even if the offset proves to be right. Each member that makes one draws an origin for it.

**What is left.** The life that the context saw is lost, and the other ends before the dot that it saw. That dot then never comes, just as if its edit had only been lost with a disk, and the offset takes all of the other life's sum.
`TestASetThatSawALongerLostLifeSparesTheIncrementsOfTheOther` shows 5 for 25.

**Why it cannot be exact.** The context has a total, and the hash of one edit. Whether the sum that is left is a part of that total, or went another way, depends on the hashes in between, which were lost with the machine. A context that had them all would grow with each increment.
Its ancestors could show the fork within 16 edits, and the answer would then be a conflict; that was not built. The only whole cure is to refuse every set whose sums have not arrived.
That would refuse each stocktake that a tablet carries from a cut-off depot, with no fault at all, and break the promise that a context works anywhere.
