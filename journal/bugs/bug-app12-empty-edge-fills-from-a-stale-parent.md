# App12: An edge on a new disk answered without its own confirmed write

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and connectors.

**How it showed.** It filled from a cut-off parent, though its other parent was in reach and had the write (B17).

**Cause.** An empty edge filled from the first parent that answered.

**Fix.** It first asks every parent in reach for its receipts, and fills from one that has them all. It cannot know of a write that only members out of its reach have.

**Test.** `TestAnEdgeOnANewDiskFillsFromAParentThatHasItsWrites`.

**Cost.** A first fill waits up to five seconds for a silent parent.

**Tablets.** They had the same fault, and now have the same rule: `source` in `TestATabletKeepsSyncing`.
