# Disk1: One bad bit in a sealed segment stopped every start of an edge

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** The edge exited with "stored data is damaged", over a record that its parent still had.

**Cause.** Pulled changes were logged once, and the recovery ran only if opening the log failed. Opening reads only a sealed segment's index.

**Fix.** Every batch is logged twice, and there is one replay, which goes on past gaps.

**Test.** `TestNoDamageToOneFileOfAnEdgeCostsAWriteThoughItsRecoveryIsCutAtEveryStep`.

**Cost.** That of [two copies of the outbox](../two-copies-of-the-outbox.md).
