# Forks21: An old name stayed in the trimming queue if it was uncovered during a state delta

2027-01-06. Fixed. Found by the random schedules.

**How it showed.** In about one play in ten of `TestSchedulesOfTroubledReverts` at seed 9200919, a member counted one tombstone until its next start. No record had it.

**Cause.** Damage had uncovered an entry of the queue under a renamed branch's old name, which no watermark reaches ([Forks2](bug-forks2-old-names-uncovered.md)). The repair spares such entries while a state delta is incoming, since an install queues its own before the clock covers them. Nothing looked again afterwards.

**Fix.** The trimmer looks again once the state delta has been installed or discarded.

**Test.** `TestAnOldNameLeavesTheQueueThoughDamageUncoversItDuringAStateDelta`. The seed passed 140 plays of 140. **Cost:** none.
