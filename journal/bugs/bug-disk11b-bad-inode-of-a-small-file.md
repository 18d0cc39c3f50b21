# Disk11b: A bad inode of a manifest or of standing.json stops a start

2027-01-09. Open. Found by the model that fixed [Disk11](bug-disk11-table-that-cannot-be-removed.md), as a case that its fix leaves.

**How it showed.** In a test. With either file's inode bad, the member failed to start with "bad message", though the manifest's other copy and its peer were sound (D35, D37).

**Cause.** Such a file can be neither opened, removed nor replaced, and these files have fixed names.

**To avoid it.** If a member cannot start and says "bad message", check its file system with `fsck`, and start it again.

**Test.** `TestAMemberStartsThoughOneOfItsSmallFilesHasABadInode` is expected to fail.
