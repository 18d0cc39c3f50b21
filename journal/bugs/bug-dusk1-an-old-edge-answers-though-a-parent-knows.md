# Dusk1: An edge on an old image answers, though its other parent knows that it is old

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Vow1's fix](bug-vow1-greeting-ends-with-one-parent.md).

**How it showed.** An edge's parents were cut apart. It wrote through the second, and was booted from an image that named the first. It showed a value that it had replaced until the cut healed (B7, B17).

**Cause.** The other parent's word only puts retries in doubt.

**What failed first.** Refusing reads on that word stopped an edge for a whole cut, though its operator had accepted the loss: see [Shunt6](bug-shunt6-an-accepted-loss-stops-the-edge.md).

**Fix.** Any parent's receipt for a write that the disk lacks makes the disk stale. A start with `--accept-stale-data` is noted on the disk, as `accepted_stale`, and while that holds such a receipt only puts retries in doubt. It ends once no parent has one.
A comparison that began before the disk was known to be stale installs nothing.

**Tests.** `TestAnEdgeOnAnOldImageAnswersNothingOnceItsOtherParentIsInReach`, `TestAnAcceptedLossLastsOnlyUntilTheEdgeHasCaughtUp`, and this bug's scene.

**Cost.** If the edge has already pulled from its first parent, it may say `stale_disk` until the cut heals, or until a start with `--accept-stale-data`. An image that is taken while a loss is accepted carries that acceptance. [Wicket6](bug-wicket6-a-removed-parent-stopped-an-edge.md) narrowed this fix, and left [Dusk1b](bug-dusk1b-an-old-image-that-has-restarted.md).
