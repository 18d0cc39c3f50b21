# S2: A retry wrote again when both copies of its record were lost

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** Reads failed on both sides of the table of idempotency records. The store mended both to nothing, and the retry of an increment counted twice.

**Cause.** A double loss was noted for incarnations and pending removals, and not for these.

**Fix.** A double loss among the records or their era leaves a mark in the store, and [unknown keys are refused](bug-k4-retry-after-damaged-log.md) until the era after next. Release 1.0 ignores the mark.

**Test.** `TestARetryWhoseRecordMayBeLostWritesNothing`. The schedules no longer excuse a second write after damage to two tables.

**Cost.** Ten to twenty minutes in which that member makes no new write that has a key, unless it is marked as a first attempt.
