# Dusk2: An edge on an old image repeats a retry if its other parent missed its first call

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Vow1's fix](bug-vow1-greeting-ends-with-one-parent.md).

**How it showed.** As in [Dusk1](bug-dusk1-an-old-edge-answers-though-a-parent-knows.md), but the line to the second parent came up a second after the start. A retry ten seconds later counted twice (D26, D65).

**Cause.** `hearParents` asks once. A parent that takes over five seconds to answer is missed likewise.

**Fix.** It asks each parent until that has answered, or the edge has followed it.

**Test.** `TestAnEdgeOnAnOldImageAnswersNothingOnceItsOtherParentIsInReach`, and this bug's scene.

**Cost.** A parent that has been out of reach since the start is called every four seconds. Until a call gets through, the edge answers as one that is [cut off](bug-audit5-an-old-image-answers-while-cut-off.md) does.
