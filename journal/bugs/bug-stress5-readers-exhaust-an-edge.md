# Stress5: Readers of one large record exhausted an edge's memory

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of stress.

**How it showed.** Forty readers of 7 MiB took an edge with `--memory 64MiB` past 400 MiB.

**Cause.** Each read the whole record before the API charged for it.

**Fix.** Only one call for each 32 MiB of `--memory`, and at least two, reads records at a time. The peak was then 171 MiB.

**Test.** `TestOnlyAFewCallsReadRecordsAtOnce`.

**Cost.** Other reads queue behind those. A reader that waits for a sync still holds its record meanwhile.

**Under load** the peak was still 267 MiB. Sixteen threads on one core gave 212 to 259 MiB. The collector's trace showed readers allocating up to 106 MB during one collection. All of that counted as live, and so raised the heap's limit.
Folding a record with fewer copies did not help by itself (237 to 259 MiB), and `TestALargeRecordIsReadWithFewCopies` holds that.
A reader now waits for a collection once large records have been read to half of `--memory`. Four starved runs then peaked at 160 to 175 MiB. `TestReadersOfLargeRecordsWaitForTheCollector` shows it.
