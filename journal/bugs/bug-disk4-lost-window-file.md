# Disk4: An edge that lost one log file ignored the second copy

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** Without the oldest file of `log/window`, the edge and its export failed, though `log/own` was whole.

**Cause.** The replay read only the window.

**Fix.** It reads the own stream for whatever the window lacks.

**Test.** `TestNoDamageToOneFileOfAnEdgeCostsAWriteThoughItsRecoveryIsCutAtEveryStep`.

**Cost.** None.
