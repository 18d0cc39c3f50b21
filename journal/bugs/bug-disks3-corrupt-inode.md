# Disks3: one corrupt inode stops every start

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Only in a test. ext4 and XFS answer `EUCLEAN` for a corrupt inode. That was not taken for damage, so one such table failed every start.

**Fix.** It counts as an unreadable table, which is a hole.

**Test.** `TestOneCorruptInodeCostsItsTableAndNotEveryStart`. **Cost:** none.
