# Stall4: A member expires while its state delta makes progress

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in a recorded run with a retention of three seconds that took 43 rounds to agree.

**How it shows.** In the simulator, with a retention of 20 rounds, a state delta takes 64. Its asker is expired after 30, and says `resync_needed`. It finishes that transfer, and then takes a full resync. Nothing is lost.

**Cause.** A member earns its time back by reporting more edits, and it delivers none during a state delta (R8). Its reports do not say how far that has come.

**Fix.** A report's count of other members' edits is only ever compared with the one before. So the asker adds the bytes of its state delta to it, and no encoding changes.
They count while the transfer has brought records and its sender is not idle, and only beyond its furthest attempt. So a member whose transfers keep failing still expires.

**Tried.** Counting records failed the test, since at a low repair rate one part takes longer than its retention.

**Cost.** Trimming waits for such a transfer. The furthest attempt is not stored, so a member whose transfers fail part way earns back its time at each start.

**Tests.** `TestAMemberDoesNotExpireWhileItsStateDeltaMakesProgress` and `TestOnlyATransferThatComesFurtherEarnsBackTime`.
