# Ops2b: A salvage only lists the unsent edits of a sound folder of release 1.0

2027-01-09. Open. Found by the model that fixed [Ops2](bug-ops2-old-folder-taken-for-a-fork.md), as a case that its fix leaves.

**How it showed.** In a test. The folder's unsent edits were listed as those of a resumed machine, and none was entered. A list has values and totals, so an import does not make the removals and increments (D25, D26).

**Cause.** Batches of format 1 have no hashes, so nothing shows that the cluster's head leads to the folder's. By the code, the same holds for a 1.1 that was not finalized, and for a restored backup, which has no log.

**To avoid it.** Let every member send all its edits before you upgrade from release 1, and check a salvage's list by hand for removals and counters.

**Test.** `TestASalvageEntersTheUnsentEditsOfFormat1` is expected to fail.
