# Tool6: A scrub finds no damage in a damaged index

2027-01-09. Fixed. Found in this round by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** `depot scrub` said "found no damage" with a bad bit in an index's table. So it does for `log/synced`, `standing.json` and `roster.json`.

**Cause.** It does not read those files.

**Fix.** A pass also reads each index, `standing.json` and `roster.json`. A damaged index is built again, and those files are written again from memory. `log/synced` is left out: it has its note twice, and every sync writes both.

**Test.** `TestAScrubFindsAndMendsADamagedIndexOrStateFile`, and this bug's scene.

**Cost.** A pass reads the indexes too.
