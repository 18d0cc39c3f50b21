# Ops7: Restoring a backup stopped a sound peer

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of operations.

**How it showed.** York's backup held an edit that York then lost with its disk. When it was restored at Leeds, York took its new disk for an old one, and the two waited for each other.

**Cause.** Any own edit that a peer held made the disk stale, though `Explained` already listed the origins of earlier disks.

**Fix.** Later edits of those origins are taken like any other member's.

**Test.** `TestABackupThatHoldsAPeersLostEditDoesNotStopThatPeer`.

**Cost.** None.

**What is left.** If no edit of that origin had ever left the lost disk, the new one does not know the origin. That looks just like a rollback, so it still waits for every member, and a cluster of two needs the override.

**Still open.** [Ops7b](bug-ops7b-backup-with-an-unknown-origin.md).
