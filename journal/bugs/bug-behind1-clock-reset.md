# Behind1: A member whose clock was reset said that it had just been level

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** After five minutes without power, and with its clock a year back, a member that was cut off sent `Depot-Behind: 0`.

**Cause.** The time since the last start was level is told by the wall clock, and a negative one counted as none.

**Fix.** It then counts as a whole retention. A clock that has lost less than the time since then cannot be noticed: no other runs while the machine is off.

**Test.** `TestAMemberWhoseClockWasResetDoesNotSayThatItWasJustLevel`.

**Cost.** Such a member overstates the time until it is level again.
