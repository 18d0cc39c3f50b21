# Late5: A copied edge insisted on a parent that refused it

2027-01-09. Fixed. Found by a new independent tester, a model, that was trying to break this round's fixes in the area of edges.

**How it showed.** Every read and write got 503 while a cut lasted, though the edge's last parent was sound (B13). Release 2.0 answered.

**Cause.** The fixes of Yard1 and Yard5 met. [A wrong rank](bug-late3-cut-off-parent-taken-for-the-last.md) sent the edge to a parent that lacked edits which the copy had seen, and which refused it as `behind`.

**Fix.** The rank is mended. The edge also sends its clock with the question, and a member that lacks any of it makes no claim to be the last parent. A tablet asks only when it has no view, and so has no clock to send.

**Test.** `TestACopiedEdgeIsNotDrawnToAParentThatIsBehindIt`, and the copies in `TestARefilledEdgeKnowsItsLastParentAfterAVisitAcrossACut`.

**Cost.** The question carries the clock.
