# Disks13: a read-only start counts as a copy of an edit that it may never have synced

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A disk turned read-only before a received edit was synced, and its member was restarted. The edit was in the system's memory alone. The writer was told `Depot-Copies: 2`, and a power cut would have left one.

**Cause.** Only the member's report left out such edits ([S11](bug-s11-disk-that-takes-no-writes.md)). Its direct answers, to a writer and to a member that has been removed, took a sync that had nothing to do for proof.

**Fix.** Those leave them out too.

**Test.** `TestAReadOnlyDiskVouchesForNoEditThatItMayNotHaveSynced`. **Cost:** none.
