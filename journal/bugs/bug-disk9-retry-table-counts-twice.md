# Disk9: One bad bit made an edge count a retry twice

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** After damage to the table of idempotency records, a repeated increment got a new dot.

**Cause.** The repair dropped the records, and went on trusting the present run to have them all.

**Fix.** That table is kept twice, and mended exactly. If both copies are lost, a new run begins, with retries in doubt.

**Test.** `TestAnEdgeWithOneDamagedCopyOfItsOutboxOrItsLogGoesOnOffline`.

**Cost.** That of [two copies of the outbox](../two-copies-of-the-outbox.md).
