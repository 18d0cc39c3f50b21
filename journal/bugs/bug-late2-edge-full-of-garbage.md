# Late2: An edge on a small disk fills with its own garbage

2027-01-09. Open. Found by an independent tester, a model, which was trying to break this round's fixes.

**How it showed.** Photos were put and deleted under new keys. With 4 MB live on a disk of 60 or 150 MB, every pull failed with "the disk is full", even after a restart. Release 2.0 does the same.

**Cause.** The fix of Store3 frees only the log, and not the store's garbage.

**Fix.** None yet. It is the twin of Store7.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
