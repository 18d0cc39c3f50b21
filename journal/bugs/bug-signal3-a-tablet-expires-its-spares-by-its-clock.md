# Signal3: A tablet dropped its spares as it met a restored member

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A tablet sent a save, and every member was restored. If it had been away for eight days, or its slow clock had been put right, the save was then nowhere, and `flush()` succeeded (G28).

**Cause.** It dropped old spares at each hello, by the device's clock alone.

**Fix.** [Halt1](bug-halt1-spares-expire-before-the-news.md) cures the first. Spares also age by a clock of the store's own, which follows the device's by at most a day at a time.

**Test.** `TestATabletWhoseSlowClockIsPutRightKeepsItsSpares`.

**Cost.** Spares last eight days, and longer on a tablet that is seldom used. They still take at most 16 MiB.
