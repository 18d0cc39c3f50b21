# D4: A lost increment was taken off a stocktake

2027-01-05. Fixed. Found by an independent review of documents in release 1.0.

**How it showed.** An increment of 10 was lost, and the loss accepted. A set to 5,000 that had seen it, beside 100 that it had not, gave 5,090.

**The cause.** The offset was taken off a fold that never had the increment. Only wall clocks told the writer of the loss.

**The fix.** No more folds are made ([why](../undo-folding.md)). An offset now meets only the sum of its own series, so no clock matters.

**The test.** `TestALostIncrementIsNotTakenOffAStocktakeThatSawIt`.

**The cost.** It costs the growth of counters. A fold that release 1.0 has already made stays open to this.
