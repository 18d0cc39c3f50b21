# Yard5b: An empty edge that reaches only a cut-off parent shows a deleted record

2027-01-09. Open. Left by the fix of Yard5, and reproduced by its developer, a model.

**How it showed.** An edge had shown a record as deleted, and lost its disk. Its last parent was out of reach, so it filled from a cut-off one, and showed the record again.

**Cause.** Nothing that the edge could reach knew what it had shown.

**Fix.** None yet. Waiting for every parent would keep a new edge from filling while one is down.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.

The same happens if the last parent restarts before it has recorded the edge's return, which takes five seconds. By reading, release 2.0 would then have chosen rightly if that parent was first in the list. That variant has no test of its own.
