# Tool6: A scrub finds no damage in a damaged index

2027-01-09. Open. Found in this round by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** `depot scrub` said "found no damage" with a bad bit in an index's table. So it does for `log/synced`, `standing.json` and `roster.json`.

**Cause.** It does not read those files.

**Fix.** None yet.

**Test.** This bug's scene in `TestEachOpenBugStillShows`.
