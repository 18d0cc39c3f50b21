# Wicket6: A parent that had been removed by force stopped a sound edge

2027-01-10. Fixed. Found by an independent tester, a model. The fix of [Dusk1](bug-dusk1-an-old-edge-answers-though-a-parent-knows.md) had caused it.

**How it showed.** The removed machine had a write of the edge's former disk. While it ran, the edge said `stale_disk` and refused its records (B13).

**Cause.** The edge believed any parent's receipt, and then no parent had both that and its clock.

**Fix.** A receipt makes the disk stale only if its parent has all that the view had at the start. The disk's other life can have moved only to such a parent. Any other's puts retries in doubt.

**Test.** `TestAnEdgeOnANewDiskIsNotStoppedByAParentThatItCouldNotHaveMovedTo`.

**Cost.** [Dusk1b](bug-dusk1b-an-old-image-that-has-restarted.md).
