# Public11: A stuck write had no age once the clock was set back

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of deployment.

**How it showed.** The status gave the age 0, and no condition (D52).

**Cause.** The age came from the wall clock alone.

**Fix.** It is at least the time for which this run has seen the write wait.

**Test.** `TestAWriteThatWaitsAgesThoughTheClockIsSetBack`.
