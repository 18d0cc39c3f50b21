# Late1: A refilled edge left its parent of release 2.0 for a cut-off one

2027-01-09. Fixed. Found by a new independent tester, a model, that was trying to break this round's fixes in the area of edges.

**How it showed.** It answered with the value that its own confirmed write had replaced (B17). An edge of 2.0 did not.

**Cause.** The fixes of App12, Yard1 and Yard5 took a parent that gives no policy for one with no receipts and no visit. Release 2.0 has no such call.

**Fix.** A parent that answers 404 is not ruled out, by an edge or by a tablet. One that fails its probe or the call in another way still counts as out of reach.

**Test.** Since 4.0 no parent is on 2.0, and a 404 counts as silence, so the edge waits: `TestAnEmptyEdgeWaitsForALastParentWhoseProxyAnswersForIt`.
