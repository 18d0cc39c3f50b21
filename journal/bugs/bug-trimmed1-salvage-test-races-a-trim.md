# Trimmed1: A test of salvage raced the trimming of a tombstone

2027-01-09. In force. Found by a run of the suite. Nothing was lost.

**How it showed.** `TestAFolderWithADamagedStoreIsSalvagedAndDeletesNothing` failed once on a loaded machine, since the list named `wagon/5`. With a pause before the salvage it fails at release 2.0 too.

**Cause.** The folder has York's delete of that key. Once the cluster has trimmed the tombstone, the salvage cannot compare the two, and lists the key with no value. In 36 plays it was listed 11 times, and never while the tombstone was held.

**Fix.** The test allows that line only if it has no value, and the tombstone has gone when it is listed. `TestASalvageEntersTheUnsentEditsOfRelease1` later met the same race, so the rule is now in the helper that both use.

**Test.** The same test.
