# Dusk1b: An edge on an old image answers, if it restarts before it reaches the parent that knows

2027-01-10. Open. Found by the model that fixed [Wicket6](bug-wicket6-a-removed-parent-stopped-an-edge.md). It is the remainder of [Dusk1](bug-dusk1-an-old-edge-answers-though-a-parent-knows.md).

**How it shows.** An edge's parents are cut apart, and it writes through the second. It is booted from an old image, reaches only the first, takes edits there, and restarts. It then shows old records until the cut heals, though it reaches both (B7, B17). Its retries are in doubt, so none counts twice. So it is too while the second takes no edits.

**Cause.** The second parent lacks some of the edge's clock, as one that was removed by force would.

**What failed.** Believing such a parent caused Wicket6. Nothing tells an edge which of its parents have been removed.

**Test.** `TestAnEdgeOnAnOldImageAnswersNothingThoughItHasRestartedOnTheOtherSideOfACut` is expected to fail.
