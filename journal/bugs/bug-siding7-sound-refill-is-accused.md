# Siding7: A sound refill was said to have copied a removed member

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it showed.** Two members were refilled at once, long after a forced removal. One said `copied_removed_member`, and refused the other for 60 rounds (D40, D52).

**Cause.** After meeting another stale disk, it counted all the removed member's edits as a thief's, even those from a sound peer.

**Fix.** Edits do not count once a peer that knows of the removal is seen to hold them.

**Cost.** None.

**Test.** This bug's scene.
