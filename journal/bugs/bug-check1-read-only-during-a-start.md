# Check1: a member exits if its disk turns read-only while it starts

2027-01-05. Fixed. Found by the promise check.

**How it showed.** In `depot-lab record --faults readonly,cut`, seed 597193759, a member exited with "read-only file system". Its unsent edits would have stayed on its disk until it was started again.

**Cause.** A start learnt that the disk was read-only from its first write alone. If a later write was the first to fail, the start failed.

**Fix.** Such a start opens the replica once more, read-only, as the next start would have done.

**Test.** `TestAcknowledgedWritesLeaveADiskThatTurnsReadOnlyDuringAStart` turns the disk before each change that a start makes.

**Cost.** None.
