# Trust13: The override went on excusing faults that came after its start

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the operator's tools, on real processes. A depot was opened with `--accept-stale-data`, as the runbook allows, and was closed later. Left running, it answered a revoked token with a deleted record, which is [K7](bug-k7-removed-member-serves.md) again.

**Cause.** The flag was read whenever it might matter, for as long as the process ran. So it also made a refused member whole at its next incarnation, and kept a resumed machine answering.

**Fix.** Only a process's first incarnation accepts stale data. A removal is excused only if it was known at the start, and proof of a resumed snapshot ends the override.

**Test.** `TestTheOverrideExcusesNothingThatHappensAfterItsStart`.

**Cost.** An overridden member whose replica is reopened, as after failed reads, waits again if a peer still has edits that its disk lost. One that learns of its removal after its start must be started once more for an export.
