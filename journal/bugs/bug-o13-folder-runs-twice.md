# O13: A folder that ran twice cost a counter its total

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

**How it showed.** A member's folder was copied, and both machines ran. Six increments were a conflict of 7 and `null`.

**The cause.** One machine answered the roll call for both, so the counter was folded without the other's increments.

**The fix.** No more folds are made ([why](../undo-folding.md)). Each machine has a series of its own, which counts whenever it arrives. Nothing yet says that a member runs twice, unless it uses a dot twice.

**The test.** `TestAFolderThatRunsOnTwoMachinesCostsNoIncrement`.

**The cost.** It costs the growth of counters. A fold that release 1.0 has already made stays open to this.
