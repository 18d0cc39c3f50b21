# D2: A set of a counter across a fork gives a wrong total

2027-01-05. Fixed. Found by an independent review of documents in release 1.0.

A set leaves an offset for each running sum that its context saw, and an offset names its series by dots alone. After a machine was resumed from a snapshot, that went wrong in several ways.

- A context that was read on the branch that is later renamed left what the branches share. The set now replaces that too, or is refused if the record no longer shows it. `TestASetThatWasReadBeforeAForkWasMendedReplacesWhatItSaw`.
- A context lost a doubled sum once that had left the record. [C11](bug-c11-removals-across-a-fork.md) keeps it.
- A context from one life was used at a holder of the other, or after its sum had gone from the renamed branch, and its offset took the wrong increments. That set is now refused with `read the document again`. It works once the member has had the sum that was seen, as its record or [its trails](bug-ancestors5-context-refused.md) show. The context's other fields are replaced as usual.
  `TestAContextFromOneLifeReplacesItsFieldsAtTheOtherAndNoCounter`, `TestASetWithAStaleContextOfTheRenamedBranchReplacesWhatItSaw`.
- A set was made at a member that had neither life's edits, so nothing there showed a fork, and its offset was taken off the other life's increments. A write that replaces a sum which has not arrived is now refused,
  in either format. A sum that came as a recovered copy is judged by its mark like any other. `TestASetAtADepotThatHoldsNeitherLifeIsRefusedUntilItsSumHasCome`, `TestASetThatSawALongerLostLifeSparesTheIncrementsOfTheOther`,
  `TestAWriteIsRefusedOnlyIfItReplacesASumThatHasNotArrived`, `TestASetIsRefusedIfItsSumCameAsACopyOfAnotherLifes`.

**Why the last is not made exact.** The context has a total, and the hash of one edit. If that life is lost, whether the sum that is left is a part of that total depends on the hashes in between, which were lost with it. A context that had them all would grow with each increment.

**What was tried first.** Such an offset carried its sum's hash, and was moved to the right branch by a later edit, or became a conflict with `null`. That took some 250 lines and a change of format.
It still showed 5 for 25 if the life that was left ended before the dot that the set saw, since that dot never comes. It has been deleted.

**Cost.** A stocktake that a tablet carries from a cut-off depot gets 428, with no fault at all, if it saw any increment of that counter which has not come. So does a delete of the document. [The refusal](bug-ancestors5-context-refused.md) changes nothing, and ends when those increments come, or with the context of a read at that depot.
If they are lost for good, only the read ends it. The context of a patch has all that the patch's own had, so it may be refused at the depot that gave it. Increments, and writes to other fields, are taken as before. A member that still runs release 1.0 refuses nothing.
