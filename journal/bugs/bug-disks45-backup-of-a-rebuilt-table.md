# Disks45: release 1.0 would restore a backup of a rebuilt table

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A backup that was taken while the retired origins were partial named format 1, and lacked the file of [Disks39](bug-disks39-older-release-and-a-rebuilt-table.md). Release 1.0 could restore it, or start on what this release had restored, and would take the table for a whole one.

**Fix.** Such a backup names its format `02`. Release 1.0 reads that as 2, and refuses before it writes anything. This release reads it as format 1, and puts that file in the folder before the store.

**Test.** `TestTheOlderReleaseRefusesABackupOfRetiredOriginsThatWereRebuilt`.

**Cost.** Only release 1.1 can restore such a backup.
