# Resumed2c: An edge's write over a lost life of its parent removes a write of the next

2027-01-10. Fixed. Found by the model that fixed [Resumed2b](bug-resumed2b-context-that-nobody-can-judge.md), as a case of its kind that the fix leaves. Release 3.0 has no check for it either.

**How it shows.** An edge pulls a write from its cut-off parent, and replaces that while its own link is down. The parent is resumed with no sign of that, and gives the same dot to the same key. The edge's write then removes that, in silence (B4). By the code, so can a tablet's.

**Cause.** An edge names what it replaces by dot, and its clock has no hashes. So its home has no head to [cite](../escrow.md#contexts) or to judge.

**The candidates.** None was built as it stands.

| candidate | what it leaves |
| --- | --- |
| A push carries the signed position that goes with its clock. That has the parent's head, which the home cites | A write that is made after the edge has compared its records again, with a context from before. Edges and tablets must both save positions |
| The parent keeps an escrow when a pull's position is of another life | A push that overtakes the pull, or an edge that has moved to another parent. Every unnoticed rollback of a parent would call for a salvage |
| A write names each member's version by its dot and a tag of its stamp, and the home leaves one whose tag differs | What its ancestors' ranges take. It needs no operator, and the home reads the record anyway. It changes every context, operation and push, at edges and tablets |

**Fix.** The first, moved from the push to the write: [each write cites the heads of the view that its context saw](../escrow.md#edges).

**Tests.** `TestAnEdgesWriteOverALostLifeOfItsParentLosesNothingOfTheNext`, in eight histories, `TestAForgedCitationStartsNoEscrow`, and `TestATabletsWriteCitesTheHeadsOfTheViewThatItsContextSaw`. The last checks only what a tablet sends, since no real member can be resumed in that test.
