# Trust25: An expired member's edits stood in for the stable ones that a copy of it lacked

2027-01-06. Fixed. A narrow case waits for format 2. Release 1.0 has it too.

Found by an independent tester of the operator's tools, on real processes.

**How it showed.** Hull was cut off past the retention, and its crews went on writing. York lost its disk, and copied Hull. Leeds refused York, and their link dropped before the resync had ended.
York took its resync from Hull, was ready a second later, and answered with a deleted record and an overwritten value for as long as Leeds was out of reach. So did an expired member that resynced from another.

**Cause.** A report's clock leaves out what is stable, so the poll (R16) tested that part by comparing totals. Hull's 300 edits, which Leeds lacked, made up for the 22 stable ones that York lacked.
Leeds then counted as covered, and on its word York dropped its floor, which named just what was missing.

**Fix.** Only the edits that the report names, and those that the waiting member knows to be stable, count towards the author's total.
So a watermark must reach whoever reads a report that leaves it out. A member that cannot take one up, as with a hole, now remembers it, and tells it to later links too.

That alone was tried first, and failed the tester's script. Hull, which now heard a majority, expired Leeds, so its 300 edits became stable after all.
So a member that has not been covered must report afresh when it expires, or ceases to be expired. And while the waiting member lacked part of its floor, an expired one was not covered until it had been resynced.

**That failed too,** as an independent tester of the fixes showed on real processes. Leeds resynced from York, and so was no longer expired there. Hull had not heard of it, so its watermark went on past Leeds, and made up the count.
Two expired holders that resynced from each other did the same. So no rule about expiry shows that a member has all of this one's watermark.

Now each report is kept with what this member lacked of the watermark of the link that brought it, and is not covered without those edits, in either format. The rule about the floor and an expired member is gone.
Nor is the report passed on until this member's own watermark has them, so the next link shows them too. If they are lost for good, a later report comes by a link that does not show them, and the wait ends.
To keep who gave each floor would miss a report that another has relayed. To name the watermark in each report would cost a whole clock in each, and needs format 2.

The count still guards one gap at a relay, which is [Trust32](bug-trust32-relayed-before-its-watermark.md).

A report of format 1 does not name what a lease withholds (Trust8), so there the exact test would hold up every refill under load until each lease had ended.
It is used there only by a member that lacks part of its floor, or of a report that says that somebody has expired. What is left is in [Upgrade1](bug-upgrade1-before-the-finalization.md):
the surplus comes from an old disk, nobody has expired, and no link has shown the watermark, since the only neighbour is itself refused.

**Tests.** `TestARefilledDiskDoesNotCountAnExpiredMembersEditsForTheStableOnesThatItLacks` and `TestAnExpiredMemberThatResyncsFromAnotherKeepsItsFloor`, in both formats.
`TestARefilledDiskWaitsThoughTheMemberThatItCopiedExpiresTheHolder` and `TestAWatermarkThatHasPassedAMemberDoesNotMakeUpItsCount` have the second part.
`TestARefilledDiskWaitsThoughTheHolderThatItsWatermarkPassesHasBeenResynced` and `TestAReportIsNeitherCoveredNorPassedOnWithoutWhatItLeavesOut` have the third.
`TestOtherEditsDoNotMakeUpForTheStableOnes` has each rule of the first, and `TestAWatermarkThatCannotBeTakenUpIsStillCountedAndToldToLaterLinks` shows that the wait ends.
`TestOtherEditsDoNotMakeUpForTheStableOnesBeforeTheUpgradeIsFinalized` is expected to fail.

**Cost.** A member whose every neighbour is refused now waits until one of them has been resynced, though it may lack nothing. A member below a floor does not relay the reports that leave it out. No format changes.
