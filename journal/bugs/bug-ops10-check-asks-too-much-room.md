# Ops10: A migration asked for room by the square of the counters

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** `migrate --check` asked for 85 MiB for a store of 0.07 MiB.

**Cause.** A wide record comes in pieces, and the plan counted its header for each.

**Fix.** It counts the header once.

**Test.** `TestAPlanCountsAWideRecordsCountersOnce`.

**Cost.** None.
