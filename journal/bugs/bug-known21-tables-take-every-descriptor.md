# Known21: With 1,024 open files, saves hang

2027-01-09. Open. Found by an independent tester of release 2.0, a model, in the area of the stated limits.

**How it showed.** At about 220 MB the store's tables held every descriptor, and no batch was answered again.

**Cause.** The tree keeps every table open, and the compaction that would close some needs a descriptor too.

**Fix.** None yet. Close idle tables, or keep descriptors for the log and the compactor.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
