# O3: There was no unsent line while edits waited in a log that was set aside

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

**How it showed.** After one bad bit, the `unsent` line went, with 299 edits on that disk alone, and the runbook then let the disk go. The count was also a round old, and stood still on a failed disk.

**Cause.** It was worked out once a round, from the clock alone.

**Fix.** It is worked out when it is asked for, and includes what the indexes of a log that was set aside show, until that has been put back. `salvage_waits` is said from the start.

**Tests.** `TestUnsentEditsAreCountedAtTheMomentOfAsking` and `TestAFailedDiskCountsItsUnsentEdits`.

**Cost.** Each request for the status works the count out anew.
