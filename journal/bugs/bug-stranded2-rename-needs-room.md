# Stranded2: a rename that has no room holds back a member's edits

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member with a full disk and a branch to rename opened no link, so its edits stayed. If the disk filled during the rename, the member neither answered nor sent until there was room.

**Cause.** As in [Disks19](bug-disks19-read-only-and-forked.md). And a rename waited for room, with the replica closed.

**Fix.** A rename that finds no room gives up, and is not tried again until there is twice what there was. The member renames the branch in a shadow, sends its edits, and goes back to its disk to answer reads.

**Test.** `TestWritesLeaveADiskThatTakesNoRename`.

**Cost.** It answers nothing about keys while it is in the shadow, which is until its edits have left, there is room, or it has [no link](bug-stranded10-shadow-with-no-link.md).
