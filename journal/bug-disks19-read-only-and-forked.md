# Disks19: Edits do not leave a read-only disk that holds a branch to be renamed

2027-01-05. Open.

**How it shows.** A member holds one life of a resumed machine, its peers hold the other, and its disk turns read-only. Its own acknowledged writes do not leave, even after a restart. They are still on its disk.

**Cause.** It must rename its branch before it exchanges edits with those peers, and a rename writes to the disk.

**What was tried.** Nothing was built. It needs a way to send own edits across a fork that has not been put right.

**Test.** `TestAcknowledgedWritesLeaveAReadOnlyDiskThatHoldsABranchToBeRenamed`, which is expected to fail.
