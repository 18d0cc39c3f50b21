# Removals3: The status let a disk go whose old log had the last copy of another member's writes

2027-01-06. Fixed.

Found by an independent tester of the fixes for Trust15 and Removals2.

**How it showed.** Crewe's writes were confirmed on Crewe and York. Crewe lost its disk, and York, which was cut off, set its store aside. York had no `unsent` line, so its disk was replaced, and the writes were gone. Edit recovery would have put them back.

**Cause.** [Removals2](bug-removals2-last-copy-of-anothers-edits.md) went by the clock of the new, empty store. Of the log that was set aside it counted only the member's own edits.

**Fix.** Each pass of edit recovery notes the other members' edits that it reads, and `unshared_edits` adds those that the replica lacks. Until a pass has read the logs it adds one.

**Test.** `TestADiskMayNotGoWhileALogThatWasSetAsideHasAnothersLastCopy`, in both formats.

**Cost.** The line stays while such a log has edits that can never be delivered, as when those before them are lost. It goes at the first start after the operator has removed the files. No format changes.
