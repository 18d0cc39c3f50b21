# Removals2: The status let a disk go that had the last copy of another member's writes

2027-01-06. Fixed.

Found by an independent tester of the operator's tools.

**How it showed.** Crewe and York were behind one cut line, and Crewe's writes were on both disks. Crewe's disk was replaced. York had no `unsent` line, so by the runbook its disk went too, and the writes were gone.

**Cause.** The line counted only a member's own edits, and believed a report however long its author had been out of reach. It is [O1](bug-o1-drain-leaves-others-writes.md) for a disk that is replaced.

**Fix.** The line shows a new figure, `unshared_edits`: the edits of any author that no member in reach has reported. A member that has been out of reach must report again, and one that is damaged, expired or a newcomer is not believed.
With nobody in reach that is every edit, stable or not. `unsent_edits` stays as it was, since the alerts ask whether a member's own edits are leaving.

In a busy cluster no report has the very latest edits, so the line would never go. An author that is in reach and whole is therefore taken to hold those of its edits that came in the last 15 to 30 rounds.
The figure is true when it is read: two members that hold the same edits each count on the other, so the runbook has disks go one at a time.

**Tests.** `TestADiskThatHasTheLastCopyOfAnothersEditsMayNotGo`, `TestEditsThatNoMemberInReachHasReportedAreCountedWhoeverMadeThem`, `TestADiskMayGoWhileTheOtherMembersKeepWriting` and `TestAMemberThatIsBackInReachMustReportBeforeItIsBelieved`.

**Cost.** One more field in the status. A member shows the line whenever it is cut off, and for a round or two after a start. No format changes.
An expired member whose disk takes no writes cannot learn which origins the others have retired, so its line may stay though they hold everything. That errs towards keeping the disk, and the runbook says so.
