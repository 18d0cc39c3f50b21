# Yard1: A restored edge answered without its own confirmed write

2027-01-09. Fixed. Found by a new independent tester, a model, that was trying to break this round's fixes in the area of edges.

**How it showed.** An edge whose folder had been restored caught up from a cut-off parent, though its other parent was in reach and had the write (B17).

**Cause.** [The check of the parents' receipts](bug-app12-empty-edge-fills-from-a-stale-parent.md) ran only for an edge with no view. One with a stale view took any parent.

**Fix.** The check runs whenever the edge refuses records. A pull that finds the disk to be old begins again, even if it is comparing already.

**Test.** `TestARestoredEdgeCatchesUpFromAParentThatHasItsWrites`.

**Cost.** Such an edge waits up to five seconds for a silent parent. It goes on refusing records while each parent lacks a write that another has, or while the one that has them all lacks edits that the old disk had seen.
