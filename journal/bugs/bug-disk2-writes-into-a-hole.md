# Disk2: An edge acknowledged writes into a hole

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** After damage to a write that had already been sent, later writes got 200, and were never sent, readable or exported.

**Cause.** The hole covered labels yet to be used, and nothing mended a hole in the outbox's tables.

**Fix.** Taking the write lock first mends any such hole from the log.

**Test.** `TestAnEdgeWithOneDamagedCopyOfItsOutboxOrItsLogGoesOnOffline`.

**Cost.** That of [two copies of the outbox](../two-copies-of-the-outbox.md).
