# Lead23: After a give-up, an edge discarded its write's only copy

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of leads.

**How it showed.** The outbox had the write whole, and once the edge had linked it was nowhere.

**Cause.** Operations whose receipts were given up are released, even if their keys went too.

**Fix.** Those whose keys the install changes are first kept as orphans. See [last copies at edges](../last-copies-at-edges.md).

**Test.** `TestAnEdgeKeepsItsWriteWhoseKeyIsGivenUp`.

**Cost.** As for [Lead4](bug-lead4-edge-deletes-last-copies.md).
