# Stress5: Readers of one large record exhausted an edge's memory

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of stress.

**How it showed.** Forty readers of 7 MiB took an edge with `--memory 64MiB` past 400 MiB.

**Cause.** Each read the whole record before the API charged for it.

**Fix.** Only one call for each 32 MiB of `--memory`, and at least two, reads records at a time. The peak was then 171 MiB.

**Test.** `TestOnlyAFewCallsReadRecordsAtOnce`.

**Cost.** Other reads queue behind those. A reader that waits for a sync still holds its record meanwhile.

On a loaded machine the scene later failed in one run of two, with a peak of 267 MiB. That has not been traced, and no test shows it.
