# Disks48: a rebuilt table took forgotten copies again

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the fix of [Disks46](bug-disks46-forgotten-edits-delivered-again.md), on real processes. In that scene the old disk's unsent edits were recovered copies. The member with the rebuilt table took them, and showed deleted records until its resync.

**Cause.** It asked only whether the original's origin may have been in a lost page. An edit that came as a copy is covered by the entry of the copy's origin.

**Fix.** It also asks that of each origin that has carried copies of the edit. Their stretches are in the manifest, and so are not lost. That holds back the same copy, another copy, and the original.

**Test.** `TestAMemberThatHasLostItsRetiredOriginsTakesNoEditAgainThatCameAsACopy`.

**Cost.** A few more edits may wait for that member's resync.
