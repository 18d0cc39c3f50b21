# Folds1: A counter that release 1.0 has folded can still lose its total

2027-01-05. Fixed. Records have no folds, and no loss is accepted in place. A disk from before a loss is of another [generation](../salvage.md), and its counters are only listed. The rest of this entry is from before that. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** It is what remains of D3, D4, D7, O13 and P12. A sum that comes from before such a fold, or an accepted loss under it, leaves a conflict with `null` until the counter is set. After a loss, with a fast clock or an old disk, a set can take off a lost increment.
A set with a carried context also shows that conflict at a depot which lacks the fold, until the fold arrives.

**The cause.** The fold has cut each run's sum, and kept only their total.

**What was done.** No more folds are made. None that exists can be undone: records in which a run had added 100 or 50, beside others that made up the same total, have the same fold, and that run's later sum of 120 should add 20 to one and 70 to the other. A counter that is moved to a new document, once every member is upgraded, is free of this.

**The test.** `TestASumThatGoesOnAfterAnOldFoldCountsOnce` is expected to fail.

**The cost.** None.
