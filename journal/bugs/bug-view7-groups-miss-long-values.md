# View7: Pages of groups missed a document whose long value changed

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of queries, feeds and watches.

**How it showed.** 20,000 documents were grouped by a text of 300 bytes. Ten were corrected between the pages, and the counts added up to 19,990.

**Cause.** A clipped entry counted only the document's present values that fit it. The new value's entry is not in the version that the pages walk.

**Fix.** If no present value fits, the entry counts those that have no entry at that version. Only a document's least entry may do so, or two would count the same successor: at any other the query gets `position_gone`. That takes a conflict of long values that changes between two pages. Always answering `position_gone` was simpler, but a query over texts that keep changing would never have ended.

**Test.** `TestGroupsCountEachDocumentOnceWhereverItsValueMoves`, which moves short and long values both ways, in both directions of the walk.

**Cost.** One lookup for each document that has moved.
