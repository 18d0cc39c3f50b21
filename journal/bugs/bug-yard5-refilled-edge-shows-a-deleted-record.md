# Yard5: An edge on a new disk showed a record that it had shown deleted

2027-01-09. Fixed. Found by a new independent tester, a model, that was trying to break this round's fixes in the area of edges.

**How it showed.** It filled from a cut-off parent, though the parent that it had been following was in reach (B17).

**Cause.** It chose among the parents by the receipts of its own writes alone. Those say nothing of the members' edits that it had shown.

**Fix.** Each parent also says what it knows of the edge's latest visit. The edge fills from its last parent, which has all that it had shown, since no member takes on an edge that is ahead of it.
Visits were first ranked by number, which [was wrong across a cut](bug-late3-cut-off-parent-taken-for-the-last.md), and now go by time. Restored edges and tablets have the same rule.

It left [Yard5b](bug-yard5b-last-parent-out-of-reach.md).

**Test.** `TestARefilledEdgeShowsNoRecordThatItHadShownDeleted`, and `last` in `TestATabletKeepsSyncing`.

**Cost.** A refill waits while its last parent answers but cannot serve a pull, or lacks a receipt that another has.

**What failed.** The first plan was to demand every parent's clock. But both sides of a cut go on writing, so no edge could then fill until it healed, not even a new one. It was not built.
