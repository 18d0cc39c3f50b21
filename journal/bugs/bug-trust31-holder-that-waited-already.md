# Trust31: A poll went on though a holder that was waiting already had lost its disk

2027-01-06. Fixed. A narrow case waits for format 2. A twin of [Trust3](bug-trust3-write-that-changes-hands.md).

Found by an independent tester of the poll's fixes, on real processes.

**How it showed.** York's write was confirmed on York and Derby. York lost its disk, and covered Leeds and Crewe. Derby's folder had been moved, so it was waiting too.
While York was cut off, Derby handed the write to Leeds, lost its disk, and copied Crewe, which had written more. York answered with the overwritten value for as long as Leeds was out of reach.

**Cause.** The poll (R16) was reopened when a member began to wait, or reported fewer edits. Derby waited before and after, and its count rose.

**Fix.** The first half of a nonce now names the wait, and only the second is drawn afresh when a poll is reopened. Another first half shows that its author has begun again, and reopens the polls that have not covered it.
A whole nonce could not be the sign, since two waiting members would reopen each other's polls for ever. Nor is it enough that a report lacks what the one before named, since that one may be older than the write.

Format 1 has no nonces, so there the sign is a waiting member's full resync, which every empty disk makes. What is left is in [Upgrade1](bug-upgrade1-before-the-finalization.md): the holder comes back from a backup, and needs no resync.

**Tests.** `TestAHolderThatWaitedAlreadyAndLosesItsDiskReopensAPoll`, and `TestMembersThatWaitForEachOthersEditsDoNotReopenEachOthersPollsForEver`.
`TestAHolderThatWaitedAlreadyAndIsRestoredReopensAPollBeforeTheUpgradeIsFinalized` is expected to fail.

**Cost.** Each restart of a waiting member (in format 1, each resync) makes those that have not covered it ask everyone again. Two polls of one wait differ by 32 random bits, and two waits by 31. No format changes.
