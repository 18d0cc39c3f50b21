# Disk8: A kill during an edge's recovery made every start panic

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** "The log and the tree disagree about a batch's position".

**Cause.** The recovery flushed the tree at a position far past the log's end, and only then moved the log away.

**Fix.** The position no longer jumps, and a log that ends before the tree is replaced.

**Test.** `TestNoDamageToOneFileOfAnEdgeCostsAWriteThoughItsRecoveryIsCutAtEveryStep`.

**Cost.** None.
