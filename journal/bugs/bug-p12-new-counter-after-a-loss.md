# P12: A counter that was made after a loss conflicted with null

2027-01-05. Fixed. Found by the promise check of release 1.0.

**How it showed.** A counter that was first written just after an accepted loss was read as 5, folded, and set to 40. It was a conflict of 40 and `null`.

**The cause.** Wall clocks, with a minute's margin, judged whether the loss might have taken some of the fold.

**The fix.** No more folds are made ([why](../undo-folding.md)).

**The test.** `TestACounterThatIsMadeAfterALossCanBeSet`.

**The cost.** It costs the growth of counters. A fold that release 1.0 has already made stays open to this.
