# Disk11: A table with a bad inode stopped its member for good

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** The member repaired the table's range, said `disk_failed`, and could never start again.

**Cause.** Such a file cannot be removed, and the tree failed for that, as did each start's sweep.

**Fix.** The file is left where it is, and its number is never used again.

**Test.** `TestATableWhoseInodeIsBadIsLeftWhereItIs`.

**Cost.** Its room is lost until the file system is checked, and nothing says so.

**What it left.** [Disk11b](bug-disk11b-bad-inode-of-a-small-file.md).
