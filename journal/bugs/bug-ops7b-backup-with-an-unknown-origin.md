# Ops7b: A backup that holds a peer's unknown origin stops that peer

2027-01-09. Open. Found by the model that fixed [Ops7](bug-ops7-backup-stops-a-sound-peer.md), as a case that its fix leaves.

**How it showed.** In a test. York started while cut off, wrote, was backed up, and lost its disk. After its refill, the backup was restored at Leeds. York stopped answering, and the two waited for each other (D32, D34).

**Cause.** No edit of that origin had left the lost disk, so the new one does not know it. That looks just like a rollback.

**The likely cure.** A backup could record the incarnation that made it, as contexts now do for Marks2, and the restored member could tell York. That word must also reach York before the edits do by way of any third member, which is the part that is not designed.

It would also help no backup that has already been made.

**Ruled out by reasoning.** An origin's stamps could show that it is older than York's disk, but a clock that was set back would then let a rolled-back disk answer. A tag of the disk in each origin fails if York is put back to an image of its earlier disk.

**To avoid it.** Restore a member from its own backup, or from one that was taken after its peer's new disk was filled.

**Test.** `TestABackupThatHoldsAPeersUnknownOriginDoesNotStopThatPeer` is expected to fail.
