# Edge1: A watch missed the delete of the edge's own write

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** A write was made and deleted while its edge was away. After a move the key gave 404, and the watch said nothing (D17).

**Cause.** Watches heard only of the keys whose view had changed. Here only a receipt came, and ended the pending write.

**Fix.** Every commit that brings receipts also reports the keys of those operations, if they now show otherwise.

**Test.** `TestAWatchHearsOfTheDeleteOfAWriteWhoseReceiptComesInAComparison`.

**Cost.** One more read of each operation.
