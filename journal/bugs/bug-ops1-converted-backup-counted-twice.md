# Ops1: A converted backup's increments were counted twice

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** A backup of release 1.0 was restored, said `old_generation`, and was salvaged. A counter of 60 became 90 everywhere, and a deleted document came back.

**Cause.** The cluster had those increments in one fold, and the backup under their own origins. The guard for that was in the conversion for a salvage, which a folder that was already converted never went through.

**Fix.** A salvage compares the generation that the folder was migrated with to the cluster's. If they differ, it only lists.

**Test.** `TestAConvertedFolderFromBeforeAFoldBringsNothingBack`.

**Cost.** Such a folder's unsent edits are listed, and not entered.

**What else was tried or weighed.** Never carrying a sum whose dot the clock covers is not enough: folds and later series have origins that no clock has.
