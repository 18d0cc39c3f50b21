# Late2: An edge on a small disk fills with its own garbage

2027-01-09. Fixed. Found by an independent tester, a model, which was trying to break this round's fixes.

**How it showed.** Photos were put and deleted under new keys. With 4 MB live on a disk of 60 or 150 MB, every pull failed with "the disk is full", even after a restart. Release 2.0 does the same.

**Cause.** The fix of Store3 frees only the log, and not the store's garbage.

**Fix.** As for Store7, in the tree that both share: see [room to compact](../room-to-compact.md). An edge that lacks room also flushes, since its deletes free nothing while they are in memory.

**Test.** `TestAnEdgeGivesBackTheRoomOfRecordsThatOthersHaveDeleted`, and this bug's scene.

**Cost.** A full edge rewrites each partition that changes.
