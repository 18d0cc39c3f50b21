# O9: Import added a count to a counter that is in conflict

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

**How it showed.** A counter of 12, in conflict with a string, became 22 when a file with 10 was imported.

**Cause.** Import finds counters by a read's `sources`, which left out all that is in or under a conflict.

**Fix.** `sources` lists those counters too. Guessing from the values would have stopped a second run from finishing a conflict of plain integers.

**Test.** `TestACountIsNeverAddedToACounterThatIsInConflict`.

**Cost.** None. The member that takes the import needs this release.
