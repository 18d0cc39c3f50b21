# Vow1: An edge on an old image repeats a retry while one parent is down

2027-01-09. Fixed. Found by an independent tester, a model, that checked the promises. Release 2.0 has it too.

**How it showed.** An edge was booted from an image of its disk, while the parent that the image names was down and its other parent was up. A retry with no session was made again, so 10 less 4 became 2 (D26, D65). So it was if that parent was frozen, or cut off from the other.

**Cause.** A retry waits for a parent's first word after a start, but only the parent that the image names was asked.

**Fix.** At a start, the edge also asks its other parents for the receipts that its clock does not cover, and calls wait for those answers too. Such a receipt puts retries in doubt. Reads go on until the edge has moved.

**Not chosen.** To move at the first failed pull would cost a comparison whenever an edge restarts with its parent, and would miss a frozen or cut-off one. To ask for all the receipts would take a stream that a copy once continued for a restore, at every start.

**Test.** `TestAnEdgeOnAnOldImageLearnsSoFromAnyParentInReach`, and this bug's scene.

**Cost.** Each start sends the clock to each other parent. If one of those is silent, reads and possible retries wait for the first five seconds. A parent on release 2.0 cannot be asked.
