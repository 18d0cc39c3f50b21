# Upgrade3: A resumed resync that release 1.0 had begun to send brought a deleted record back

2027-01-06. Fixed.

Found by an independent tester of the operator's tools.

**How it showed.** An expired member of release 1.1 took a full resync from one of 1.0. That was interrupted within a large record, by a dropped link or by the sender's own upgrade. Afterwards it alone showed a deleted record, under equal clocks.

**Cause.** [C1](bug-c1-resumed-resync.md) was fixed only at the sender. With a record's first piece the asker is done with its own earlier keys, and it resumed after the last of those. A sender of 1.0 had yet to send their pending removals, and no sender goes back for them.

**Fix.** The asker resumes after the last key that the *sender* has said it finished, and keeps that with its progress. The sender has no record between the two, so only pending removals come again.
What an asker of 1.0 has staged was already thrown away at the upgrade (O2). Between two members that both run 1.0 the bug is beyond reach.

**Test.** `TestAResyncFromRelease1IsResumedAfterTheLastKeyThatItHadFinished`. C1's test now resumes where an asker of 1.0 would, so that it still needs the sender's fix.

**Cost.** One more field in `stage/progress.json`, which release 1.0 passes over.
