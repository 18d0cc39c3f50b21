# Gantry6: A salvage failed at a store with a bad inode

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** The salvage of such a folder exited with 7 and no cause, and entered nothing of its sound log (D36).

**Cause.** To tell damage from a failing disk, it tried to read other files, but only in the bad folder. And reading a store's tables one by one took only a missing folder for an empty one.

**Fix.** It tries the nearest sound folder above, and one with a bad inode counts as missing too. The salvage enters the log, and says to check the file system and salvage again. It says that too if the bad folder is `log`, whose writes nothing can read until then ([Hulk5](bug-hulk5-bad-inode-of-the-store-or-the-log.md)).

**Test.** `TestASalvageEntersTheLogOfAFolderWhoseStoreHasABadInode`.

**Cost.** Only a failed read takes the new path. It was not measured.
