# D5: The context of an increment forgot what had been read

2027-01-05. Fixed. Found by an independent review of documents in release 1.0.

**How it showed.** A client read 24,000, the counter was folded, and the client took 4. A set to 50 with the answer's context gave 8,050.

**The cause.** That context kept only 16 of the sums that had been folded.

**The fix.** No more folds are made ([why](../undo-folding.md)). Beside an old peer's fold, it keeps every sum that still counts.

**The test.** `TestAStocktakeWithTheContextOfAnIncrementReplacesAllThatWasReadBeforeIt` and `TestTheContextOfAnIncrementKeepsWhatWasReadBeforeAFold`.

**The cost.** Such a context is as long as that of the read.
