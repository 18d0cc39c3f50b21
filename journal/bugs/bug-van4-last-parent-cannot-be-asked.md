# Van4: An empty edge passed over a last parent on release 2.0

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break [Yard5b's fix](bug-yard5b-last-parent-out-of-reach.md).

**How it showed.** An edge followed York, on 2.0, and lost its disk. It filled from Leeds, which was upgraded and cut off, and showed a deleted record (B17).

**Cause.** York's 404 counted neither as an answer nor as silence. So both parents passed, though Leeds said `elsewhere`, and the first listed won.

**Fix.** A parent that cannot be asked is silent beside one that says `elsewhere`. It is passed over if a fit parent says `here`, or has caught up with every member. Tablets do the same.
A move to it that no other parent has heard of is [Keep2](bug-keep2-a-visit-that-nobody-in-reach-knows-of.md).

**Test.** `TestAnEmptyEdgeFindsItsLastParentWhereverThatIsInItsList`, `TestAnEmptyTabletPassesOverAFirstParentThatWasNotItsLast`, and this bug's scene.

**Cost.** None.

**Since 4.0,** which has no parent on 2.0, a 404 is only a proxy's, and counts as silence. `TestAnEmptyEdgeWaitsForALastParentWhoseProxyAnswersForIt` has taken the place of the scene.
