# Yard5b: An empty edge that reaches only a cut-off parent shows a deleted record

2027-01-09. Fixed. Left by the fix of Yard5, and reproduced by its developer, a model.

**How it showed.** An edge had shown a record as deleted, and lost its disk. Its last parent was out of reach, so it filled from a cut-off one, and showed the record again (B17). So it did if its last parent had restarted within five seconds of its return.

**Cause.** A silent parent was taken to have nothing, and a visit was recorded late.

**Fix.** [An empty edge waits for a silent parent](../where-an-empty-edge-fills.md), unless the one in reach has caught up with every member. A parent records a visit durably before each install.

**Test.** `TestAnEmptyEdgeWaitsForASilentParentThatMayHaveBeenItsLast`, `TestARefilledEdgeKnowsItsLastParentAfterAVisitAcrossACut`, and this bug's scene.

**What failed.** Recording the visit before the comparison's snapshots put that edit in the edge's clock. The edge could then not leave a cut-off parent.

**Cost.** While one of its parents is down, an edge is refilled only with `--accept-stale-data`. Each comparison costs the cluster one edit.

**What is left.** [Keep2](bug-keep2-a-visit-that-nobody-in-reach-knows-of.md).
This bug's first scene cut Leeds off before the edge had ever linked. It was wrongly filed as fixed: it still fails, and is now Keep2's. In the present scene, Leeds has heard of the edge.
