# Merge6: The lag of conflicts was too small at the first start on a folder of 2.0

2027-01-09. Fixed. Found by an independent tester, a model, which was trying to break this round's fixes.

**How it showed.** A conflict of ten seconds' age was unlisted at a lag of 0.06 s.

**Cause.** The fix of [Record1](bug-record1-lag-after-a-restart.md) took the time from the checkpoint, and that of 2.0 is not read.

**Fix.** Such a table may lack a conflict of any age, so its lag is given as a year, which is older than release 2.0, until its first sweep ends.

**Test.** `TestATableWhoseCheckpointHasAnotherLayoutHasNeverBeenExact`.

**Cost.** An alert on that lag fires once, at the upgrade.
