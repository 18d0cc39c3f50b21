# Edge12: An edge could not start on a full disk

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** It exited, so its outbox was never sent.

**Cause.** A start had to commit a new run.

**Fix.** That is left to the first change, and the edge reads and pushes meanwhile.

**Test.** `TestAnEdgeStartsOnAFullDiskAndSendsItsWrites`.

**Cost.** None.
