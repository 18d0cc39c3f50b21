# Rollout3: A bad inode of the owner file stopped every start

2027-01-09. Fixed. Found by an independent tester, a model. Release 2.0 does the same.

**How it showed.** One bit flipped in the inode of the empty `data/owner-*`. The member exited with "bad message", so its unsent edits went nowhere (B2, D35).

**Cause.** The served note hashes that inode. [Disk11b](bug-disk11b-bad-inode-of-a-small-file.md) had a test of this file, but the simulator's bad inode did not fail a look-up.

**Fix.** Such a file counts as missing there. The simulator now fails every call that names a bad inode, or anything inside it.

**Test.** `TestNoBadInodeKeepsAMembersUnsentWriteFromItsPeer` spoils each file and folder in turn.

**Cost.** The first such start takes the folder for one that was put back, and waits for its peers.
