# Audit5: A site that is booted from an old image answers while it is cut off

2027-01-09. Open. Found by an independent tester, a model, that checked a record against every promise.

**How it showed.** A member and an edge each showed a value that they had replaced (B17, B7, D33). W10 and W26 admit this.

**Why no fix is possible.** The image has the same bytes and inodes as a site that lost power when it was taken, and both hear nobody. B13 has that one serve, and B17 has this one wait.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
