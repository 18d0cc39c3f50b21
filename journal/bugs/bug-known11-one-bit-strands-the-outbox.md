# Known11: One bad bit in an outbox stranded every later write

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of known limits.

**How it showed.** Of 600 writes, 591 never left, though both copies in the log were good.

**Cause.** Nothing mended the outbox's tables, and a push cannot pass an operation that it cannot read.

**Fix.** The tables are mended from the log, which now keeps every operation until it is released.

**Test.** `TestAnEdgeWithOneDamagedCopyOfItsOutboxOrItsLogGoesOnOffline`.

**Cost.** That of [two copies of the outbox](../two-copies-of-the-outbox.md).
