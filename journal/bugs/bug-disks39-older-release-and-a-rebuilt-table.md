# Disks39: release 1.0 would take a rebuilt table for a whole one

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A folder whose retired origins had been rebuilt could go back to release 1.0 before its resync. That release passes over the key which says so. It would send state deltas from the partial table, as in [Disks41](bug-disks41-accepted-rebuilt-table.md), with nobody asked.

**Fix.** While the table is partial the folder has the file `format-pinned-02`. Release 1.0 reads that as a pin, and refuses the folder untouched. This release does not, so it binds no other member, and goes once the table is whole.
[Disks45](bug-disks45-backup-of-a-rebuilt-table.md) does the same for a backup that is taken meanwhile.

**Test.** `TestAMemberCannotGoBackToTheOlderReleaseWhileItsRetiredOriginsAreRebuilt`.

**Cost.** Such a member can go back only after its resync.
