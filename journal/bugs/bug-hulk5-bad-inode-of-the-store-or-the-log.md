# Hulk5: A bad inode of the folder `store` or `log` stops a site

2027-01-09. Open. Left by the model that fixed [Rollout4](bug-rollout4-bad-inode-of-a-logs-folder.md), whose tester had seen it.

**How it showed.** A member sends the edits that it can read, says `disk_failed`, and serves nothing. An edge does not start, and its export has what it can read (D35, D37, D67). Writes that are only in `log` wait for a check of the file system, since that folder has both their copies.

**Cause.** Such a folder can be neither renamed nor removed, and its name is fixed.

**The likely cure,** which has not been tried. Every path could have a stand-in, as [saved states](bug-disk11b-bad-inode-of-a-small-file.md) do. It must stay in force when a check of the file system brings the old folder back.

**To avoid it.** Run `fsck`.

**Test.** `TestAMemberServesAgainThoughTheFolderOfItsStoreHasABadInode` is expected to fail.
