# Public3: A former parent's fast clock hid an edge's unsent writes

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of deployment.

**How it showed.** After a move, the list kept the edge under its old parent, with nothing unsent (D52).

**Cause.** Two parents' accounts were ordered by their wall clocks.

**Fix.** An account has a number above that of any other parent's which was there when the edge last called. Clocks only break ties.

**Test.** `TestAnEdgeIsListedUnderItsNewParentThoughTheLastOnesClockIsFast`.

**Cost.** One read for each report.
