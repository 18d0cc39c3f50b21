# Edge15: One bad bit in the state stopped an edge, and emptied its export

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** The edge exited, and its export had none of 60 sound writes.

**Cause.** Operations are found through their streams, whose table had one copy.

**Fix.** The state is kept twice with the outbox, and is mended before it is read. The export does that in memory.

**Test.** `TestNoDamageToOneFileOfAnEdgeCostsAWriteThoughItsRecoveryIsCutAtEveryStep`.

**Cost.** That of [two copies of the outbox](../two-copies-of-the-outbox.md).
