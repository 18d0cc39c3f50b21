# Edge6: An edge never left a parent whose disk was full

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** With its first parent full, an edge got no changes and sent no writes, though its second was sound (B2).

**Cause.** An edge moved only when pulls failed. A full member's pull goes on.

**Fix.** The hello says that the parent has stalled. After ten seconds the edge moves to a parent that takes edits and has all that it has seen. That one [makes the earlier writes](../any-parent-remakes.md) a minute later.

**Test.** `TestAnEdgeLeavesAParentWhoseDiskIsFull` and `TestAnEdgeStaysWithAFullParentIfTheOtherIsBehindIt`.

**What failed.** To end a full member's pulls would be simpler, but its edges would then hear of no revocation. To move on any lag would take an edge from a cut-off parent to one that must refuse it. Neither was built.

**Tablets.** They had the same fault, and now have the same rule: `stalled` in `TestATabletKeepsSyncing`.
