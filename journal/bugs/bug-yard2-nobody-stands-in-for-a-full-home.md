# Yard2: A write waited for as long as its home was full

2027-01-09. Fixed. Found by a new independent tester, a model, that was trying to break this round's fixes in the area of edges.

**How it showed.** Another parent [stood in](../any-parent-remakes.md) for the first write, but never for one that followed it after the edge's restart (B2).

**Cause.** A full home takes no edits, so it never got the stand-in's receipt. It answered that the write must wait for that, and any such answer passed for a sound home's.

**Fix.** A member that takes no edits refuses a push that would have to wait, for whatever reason. That also covers a stream's second push, which the home took to be out of order.

**Test.** `TestAParentStandsInForEveryWriteHoweverItsHomeHasFailed`, which has four streams and five kinds of failure.

**Cost.** The edge's status then names the member's trouble, and not what the write follows.
