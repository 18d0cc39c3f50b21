# Public15: Closed orders slowed the query for open ones

2027-01-10. Fixed. Found by an independent tester, a model, in the area of public reports.

**How it showed.** Ten open orders took 50 to 220 ms to find once 200,000 had closed, on an idle cluster.

**Cause.** Nothing rewrote an index for its dead entries. Each cursor also kept, for two minutes, all that died after it.

**Fix.** [An index is rewritten](../indexes-that-forget.md) where queries step over dead entries, and when it falls quiet. Cursors are first moved to the old tables.

**Tests.** `TestAQuietIndexForgetsClosedOrders`, `TestABusyIndexForgetsTheClosedOrdersThatQueriesStepOver` and `TestCursorsThatAreNeverUsedKeepNoClosedOrderInTheWay`.

**What is left.** The first queries within a second or so of a great many closings are still slow.
