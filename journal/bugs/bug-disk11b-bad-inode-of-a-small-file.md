# Disk11b: A bad inode of a manifest or of standing.json stopped a start

2027-01-09. Fixed. Found by the model that fixed [Disk11](bug-disk11-table-that-cannot-be-removed.md), as a case that its fix leaves.

**How it showed.** In a test. With either file's inode bad, or the lock's, the member failed to start with "bad message", though its peer was sound (D35, D37).

**Cause.** Such a file can be neither opened, removed nor replaced, and saved states have fixed names.

**Fix.** Any saved state that cannot be replaced goes under its name with `.anew`. That file is used from then on, since `fsck` may bring the old one back. So is the lock, while its inode is bad. A marker with a bad inode counts as missing.

**Test.** `TestAMemberStartsThoughOneOfItsSmallFilesHasABadInode`.

**Cost.** One more look-up of a name for each load and save.
