# Siding3: A refilled member was told to wipe the only copy of its writes

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it showed.** York refilled from Derby while Leeds was cut off. Derby died, and was removed by force at Leeds. York said `copied_removed_member`, whose advice destroyed its confirmed writes (B19).

**Cause.** The fix of [Known17b](bug-known17b-a-restored-disk-copies-a-thief.md) assumed that such a disk holds nothing but its backup and a thief's edits.

**Fix.** The condition says to set the folder aside and salvage it, which enters all its edits. With `--forked`, a stolen member's are only listed.

**Not chosen.** York cannot link unasked. It and Leeds hold the same edits whether Derby wrote before its removal or after it, and only wall clocks tell those apart. Undoing Known17b would let a thief's deletes spread, which is worse than a salvage.

**Cost.** After a cut and two lost disks, York answers 503 until the operator acts. Release 2.0 converged by itself.

**Test.** `TestTheAdviceForADiskThatCopiedARemovedMemberLosesNothing`, and this bug's scene, which follows the advice that it is given.
