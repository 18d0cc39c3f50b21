# Rollout4: A bad inode of one log copy's folder stranded the other copy

2027-01-09. Fixed. Found by an independent tester, a model. Release 2.0 does the same.

**How it showed.** With the inode of `log/own` or `log/window` bad, neither a member nor an edge started, and the edge's export failed (B2, D37, D64).

**Cause.** The log took only a missing folder for a lost copy.

**Fix.** It reads such a folder as missing. That name cannot be used again, so the log is set aside as a damaged one is, and its edits are put back.
A member that any other bad inode keeps from opening its replica starts only to send its edits, as on a read-only disk.

**Test.** `TestNoBadInodeKeepsAMembersUnsentWriteFromItsPeer` and `TestNoBadInodeKeepsAnEdgesWritesFromItsParentOrItsExport`.

**Cost.** The member loses its sessions, and waits for a peer. The old log takes room until the file system is checked.

**What it left.** [Hulk5](bug-hulk5-bad-inode-of-the-store-or-the-log.md).
