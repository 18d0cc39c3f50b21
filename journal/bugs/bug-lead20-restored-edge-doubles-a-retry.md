# Lead20: An edge that was restored with its link up doubled a retry

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of leads.

**How it showed.** With 3 MB waiting at its parent, a retried increment was made again.

**Cause.** The retry waited only for the first commit, which came before the receipt that shows the restore.

**Fix.** The hello brings the receipts, and a possible retry waits for that as long as a parent is answering. See [restored edges](../restored-edges.md).

**Test.** `TestAnEdgeOnAnOldImageLearnsSoFromItsParentsFirstWord`.

**Cost.** A parent walks the edge's receipts at each connection. Under a parent of release 2.0 the bug remains.
