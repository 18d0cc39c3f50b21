# Disk10: A bad inode in one copy of the log stopped every start

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** "Open the log: bad message", though the other copy was whole.

**Cause.** The log took any failure to open a file, other than its absence, for no damage.

**Fix.** It insists, and then takes the file for empty. Such a file cannot be unlinked, so an empty one beside it stands for its removal. Without that, it could displace its own replacement at the next start.

**Test.** `TestABadInodeInEitherStreamCostsNothing`.

**Cost.** The file takes room until the file system is checked.
