# D3 P11: A sum that went on after its fold counted twice

2027-01-05. Fixed. Found by an independent review of documents in release 1.0.

**How it showed.** A backup with unsent increments was put back after a fold, or a machine was resumed from a snapshot. 100 + 20 + 1 + 1 + 1 was a conflict of 223 and `null`, and an export and import then showed 223 alone.

**The cause.** A fold keeps no amount for a series, so it cannot take the old sum off when a later one comes.

**The fix.** No more folds are made ([why](../undo-folding.md)). Export refuses, by name, a document in which an old fold has left such a conflict.

**The test.** `TestABackupBringsBackItsUnsentIncrementsExactly`, `TestASumThatGoesOnFromAnOldMemoryCountsOnce`, `TestIncrementsThatComeBackLateCountOnce` and `TestACounterWithNoTotalIsNotExported`.

**The cost.** It costs the growth of counters. A fold that release 1.0 has already made stays open to this.
