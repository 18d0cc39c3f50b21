# Ops2b: A salvage only lists the unsent edits of a sound folder of release 1.0

2027-01-09. Fixed. Found by the model that fixed [Ops2](bug-ops2-old-folder-taken-for-a-fork.md), as a case that its fix leaves.

**How it showed.** In a test. The folder's unsent edits were listed as those of a resumed machine, and none was entered. A list has values and totals, so an import does not make the removals and increments (D25, D26).

**Cause.** Batches of format 1 have no hashes, so nothing shows that the cluster's head leads to the folder's. By the code, the same holds for a 1.1 that was not finalized, and for a restored backup, which has no log.

**Fix.** With no hashes, the salvage compares the last edits that the cluster still has with the folder's store and old log: by key, millisecond, and value or running sum. A difference is a fork.
Otherwise only the dots between the last match and the cluster's head are suspect, and later ones are entered. The old log now also says which edits were one batch, so one listed key no longer holds back all the others.

**What cannot be decided.** The folder has a value under a dot that the cluster covers, and the cluster has no trace of that edit or a later one. It may have replaced the value, or have had another life's write there and replaced that. Both leave the same disks, so the value is listed as one that may have been deleted. If an unsent edit wrote that key, its batch is listed too, and in a backup that may be any unsent edit.

**What it left.** [Ops2c](bug-ops2c-format-1-lists-a-replaced-value.md).

**Not chosen.** An equal offset is no proof: it has no time, and two lives may well add alike. Carrying format 1's short digests over would not help a cluster that is converted already.

**Test.** `TestASalvageEntersTheUnsentEditsOfRelease1`, `TestASalvageGoesOnFromTheClustersLastEditOfFormat1` and `TestAnEditWithNoHashIsCommonOnlyIfAllOfItIsAlike`.

**Cost.** A pass over the member's store for each such origin.
