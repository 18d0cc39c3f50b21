# Net10: A paused member answered without `Depot-Behind`

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** Reads that had waited through a pause of 15 s got old values with no header.

**Cause.** A flag stayed true until the next round, which believed links that had not been judged since.

**Fix.** The member keeps the time at which the majority's last messages were sent, and is behind once that is five rounds old.

**Test.** `TestAMemberThatWasPausedIsNotCaughtUp`.

**Cost.** Each request reads the clock once more.
