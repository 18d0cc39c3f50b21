# Store6: One bad bit in a folder of 2.0 passed for the loss of both copies

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fixes made after release 2.0.

**How it showed.** The upgraded edge mended its outbox whole. Yet it said `outbox_damaged`, refused every key while offline, and ended sessions.

**Cause.** Known11's fix trusted a mend only if the log had a whole checkpoint. Release 2.0 took none.

**Fix.** If the damage is among the operations and their values, the edge checks that each one which its streams count can be read. If so, nothing is lost.

**Test.** `TestOneDamagedCopyOfAValueOfRelease2IsNoLoss`. `TestAValueThatRelease2HadLostIsNotSentAsAnEmptyOne` has a real loss.

**Cost.** One more reading of the outbox, after such a mend. The edge still assumes a loss if the damaged block may have held other state or an empty value, or if a write was ever set aside.
