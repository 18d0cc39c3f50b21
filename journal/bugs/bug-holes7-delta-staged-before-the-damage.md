# Holes7: A pieced copy undid the removals of a state delta that was staged before the damage

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** In a test of [pieced copies](bug-holes4-late-good-copy.md), which brought the bug. A replaced value was back beside its successor, with no loss declared.

**The cause.** A survey says that the removals of all later edits are kept. A state delta keeps none, so its install marks the holes that it lies on. It took those from its chunks, and so missed one that was found after the last had begun.
If that hole had been surveyed by then, the member claimed to know the delta's edits in full.

**The fix.** The install marks every hole that the disk's damage has made by then. `TestAPiecedCopyUndoesNoRemovalOfAStateDeltaThatWasStagedBeforeTheDamage` shows it.

**What it costs.** Such a hole needs a peer that has the delta's edits, as one that is found a little earlier does.
