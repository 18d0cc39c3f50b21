# C1: A resumed full resync brought a deleted record back

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

**How it showed.** A full resync was cut in the middle of a record that is sent in pieces. After it had resumed, the asker showed a deleted value of the key before, for good, under equal clocks.

**Cause.** With a record's first piece the asker is done with its own earlier keys, and resumes after them. The sender had sent pending removals only up to its own last key, so those between were never sent.

**Fix.** The pending removals of all earlier keys go with the first piece. The frames are the same, so an asker of release 1.0 is safe with a sender that has the fix. A sender of 1.0 still had the bug, which was [Upgrade3](bug-upgrade3-resync-that-release-1-began.md).

**Test.** `TestAResyncThatIsCutWithinARecordBringsThePendingRemovalsBeforeIt`. It cost nothing.
