# K4, A2: After a bad bit in the log, a retry wrote again

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

**How it showed.** An increment of -4 was answered, the log was damaged elsewhere, and the retry made it -8.

**Cause.** Edits came back from a log that was set aside, but the idempotency records in the same entries did not.

**Fix.** The start that sets the log aside saves every record that it can read. If the dots show that an own edit is missing, or nothing says what a file held, or the store is lost too, the store notes a doubt. Until the next era a key that is not known gets `outcome_unknown`, and nothing is written.

**Tests.** `TestARetryGetsItsFirstAnswerFromALogThatWasSetAside` and `TestARetryWhoseRecordMayBeLostWritesNothing`. The schedules of damaged logs now retry, and the outside check no longer excuses a flipped bit.

**Cost.** For ten minutes of running after such a loss, that member makes no new write that has a key, unless `Idempotency-First-Attempt` says that it is no retry. The clients and the console send that, or every crew at the depot would be stopped. The doubt cannot be narrowed to the lost writes' own records, since those usually return by a state delta, which does not say what each edit touched.
