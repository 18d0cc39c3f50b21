# Trust26: A refilled disk answered without a write that another member had only outside its replica

2027-01-06. Fixed. The fix needs format 2.

Found by an independent tester of the operator's tools, on real processes. That tester named the twins by reading.

**How it showed.** York's write was confirmed on York and Crewe, and York lost its disk. Crewe set its store and its log aside, and resynced over a slow line.
York was ready a second after Crewe's start, and answered the old value until Crewe had put the write back from its old log.
So it did if the write followed the damage in a log, was in the log of a disk that took no writes, or was in a state delta that was yet to be installed.

**Cause.** The poll (R16) took a report's clock for all that its author's disk held. [Removals3](bug-removals3-last-copy-in-a-log-set-aside.md) had taught only `unshared_edits` about such logs.

**Fix.** A report names its author's *undelivered* edits, and a waiting member must cover those too. They are what the indexes of the logs name, until a pass has read those, and then what that pass has left.
An incoming delta adds its clock, and its spool's. They raise no watermark, and count as no copy.

Some can never be put back, since they follow an edit that is lost for good. Only the last pass gives them up, and that waits for the poll, so two such members would wait for each other for ever.
So the report also names the edits that they *await*. A member that has none of those, and has none to come from its own disk, need not wait. It asks that afresh in each round.
The holder makes another pass whenever one of them comes.

**The first fix left a gap,** which an independent tester of the fixes found on real processes. It withdrew the names once the edits were delivered, but a report's clock has only what is synced.
So a holder whose syncs took some rounds named the write nowhere, and York answered without it until the sync had ended. A drained spool had the same gap.
Now what the passes and the last delta have delivered stays named until the synced clock has it.
To name every unsynced edit would make a disk that hangs hold up each refill, for writes that it never acknowledged.

**Not chosen.** A flag in place of the names would hold up every refill for the whole of another member's resync, though its log had nothing new.
Giving the names up after some rounds, or once the holder is level with the rest, misses a write whose predecessor is in a second log that was set aside.

**Tests.** `TestARefilledDiskWaitsForAWriteInALogThatWasSetAside`, and the stories after it in `polls_test.go`. `TestWritesThatCanNeverBePutBackKeepNobodyWaiting` and `TestARefilledDiskDoesNotWaitForALogThatHasNothingNew` show that the wait ends.
`TestARefilledDiskWaitsForAWriteThatHasBeenPutBackAndNotSynced` and `TestARefilledDiskWaitsForASpooledWriteThatHasNotBeenSynced` have the gap.

**Cost.** A report of format 2 has two more clocks, while its author has such edits. Format 1 cannot carry them, so there the bug stays ([Upgrade1](bug-upgrade1-before-the-finalization.md)).
A member that lacks some waits for as long as the holder takes to put them back: for its resync, for its sync, for its disk to be mended or replaced, or for the operator's word on `edits_in_doubt`.
It waits as long for edits that prove to be lost, if the holder cannot tell until then. Removing the holder ends the wait, as ever. The logs may be read more often, at most once in ten rounds.
