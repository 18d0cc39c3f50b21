# Lead24: A watch missed a change when a prefix was dropped and restored

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** A slow watch got neither the change of a key nor a reset.

**Cause.** A watch chooses keys by the prefixes at the time that it reads them, and `configure()` changed those with no reset.

**Fix.** A change of prefixes logs a reset.

**Test.** `watch` in `TestATabletTellsTheTruth`.

**Cost.** One more reset for each such change.
