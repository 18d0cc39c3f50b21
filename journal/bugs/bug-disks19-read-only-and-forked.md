# Disks19: Edits do not leave a read-only disk that holds a branch to be renamed

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member held one life of a resumed machine, its peers held the other, and its disk turned read-only. Its own acknowledged writes did not leave, even after a restart.

**Cause.** It must rename its branch before it exchanges edits with those peers, and a rename writes to the disk.

**Fix.** It renames the branch in a shadow, as in [Disks11](bug-disks11-read-only-and-damaged.md). If that does not fit in memory, it sends copies of the own edits in its log from a shadow that has no store, and so no branch.
Making the other end give way would not do, since the branch may have been renamed elsewhere already.

**Tests.** `TestAcknowledgedWritesLeaveAReadOnlyDiskThatHoldsABranchToBeRenamed` and `TestWritesLeaveADiskThatTakesNoRename`.

**Cost.** A member whose disk has failed while it ran stops answering reads once it is in a shadow.
