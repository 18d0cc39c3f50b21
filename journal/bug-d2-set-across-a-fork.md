# D2: A set of a counter across a fork gives a wrong total

2027-01-05. Open.

A set leaves an offset for each running sum that its context saw, and an offset names its series by dots alone. After a machine was resumed from a snapshot, that went wrong in four ways. Three are fixed:

- A context that was read on the branch that is later renamed left what the branches share. The set now replaces that too, or is refused if the record no longer shows it. `TestASetThatWasReadBeforeAForkWasMendedReplacesWhatItSaw`.
- A context lost a doubled sum once that had left the record. [C11](bug-c11-removals-across-a-fork.md) keeps it.
- A context from one life was used at a holder of the other, or after its sum had gone from the renamed branch, and its offset took the wrong increments. That set is now refused with `read the document again`. It works once the member holds the sum that was seen. The context's other fields are replaced as usual.
  `TestAContextFromOneLifeReplacesItsFieldsAtTheOtherAndNoCounter`, `TestASetWithAStaleContextOfTheRenamedBranchIsRefused`.

**What is left.** If the set is made at a member that has not had those dots from either life, nothing there shows a fork. Its offset keeps the old name, unless it happens to be at a renamer, and so may be taken off the other life's increments.
`TestASetAtADepotThatHoldsNeitherLifeReplacesWhatItSaw` shows 25 for 105.

Refusing every set whose sums have not arrived would end the promise that a context works anywhere. Two cures were worked through and not built. An offset could carry its sum's mark, but a merge reads no trails, and the sum that it names has usually gone from the record.
Or whoever settles the set's pending removal under another name could rename the offset too, but a pending removal does not say which edit made it.
