# D7: A loss that took no increment left a counter with no total

2027-01-05. Fixed. Found by an independent review of documents in release 1.0.

**How it showed.** After an accepted loss, increments of 255 in all, none of them damaged, were a conflict of 270 and `null`.

**The cause.** The lost table held a fold and its cuts. The sums under it came back beside the next fold, which had them already.

**The fix.** No more folds are made ([why](../undo-folding.md)).

**The test.** `TestALossThatTookNoIncrementLeavesTheTotal`.

**The cost.** It costs the growth of counters. A fold that release 1.0 has already made stays open to this.
