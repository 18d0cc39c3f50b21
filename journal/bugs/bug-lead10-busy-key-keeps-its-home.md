# Lead10: A busy key kept a former parent as its home

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** Long after a move, a counter's increments still went to the old parent, and waited once that was killed (B2).

**Cause.** A write took the home of its key's pending write, and one was always pending.

**Fix.** Every write takes the present parent, and waits for the earlier one by its label.

**Test.** `TestABusyKeysWritesGoToThePresentParent`.
