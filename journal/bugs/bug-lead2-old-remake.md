# Lead2: An old --remake brought back a deleted value

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** After a second give-up, the edge had its writes in doubt made again unasked (B10).

**Cause.** `remake.json` was never removed.

**Fix.** It goes when an edge that has been through a loss hears of another give-up, and is obeyed only while the edge is following a parent.

**Test.** `TestAnOperatorsRemakeDoesNotOutlastTheNextGiveUp`.

**Cost.** An operator who gives `--remake` before such an edge has linked must give it again.

**What failed.** To remove it at every give-up broke a story in which the operator speaks before the edge links.
