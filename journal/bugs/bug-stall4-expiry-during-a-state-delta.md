# Stall4: A member expires while its state delta makes progress

2027-01-09. Open. Found by an independent tester of release 2.0, a model, in a recorded run with a retention of three seconds that took 43 rounds to agree.

**How it shows.** In the simulator, with a retention of 20 rounds, a state delta takes 64. Its asker is expired after 30, and says `resync_needed`. It finishes that transfer, and then takes a full resync. Nothing is lost.

**Cause.** A member earns its time back by reporting more edits, and it delivers none during a state delta (R8). Its reports do not say how far that has come.

**Why it is open.** Every member judges every other, so the progress must travel in reports, which release 2.0 relays and could not parse. It takes a transfer that outlasts what is left of the retention, which is seven days by default.

**Test.** `TestAMemberDoesNotExpireWhileItsStateDeltaMakesProgress` is expected to fail.
