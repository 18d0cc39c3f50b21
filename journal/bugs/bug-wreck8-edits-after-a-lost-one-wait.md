# Wreck8: The edits that follow a lost one wait for an operator

2027-01-09. Open. Found by a model that listed the known limits of release 2.0.

**How it showed.** In a test. An unsent edit lost both its copies in the log. The next stayed unseen though every member was in reach (B2, B9).

**Cause.** An origin's edits are delivered in order, and only a salvage enters them under new dots.

**The likely cure,** which has not been tried. The member could run that salvage itself, once every other has reported that it lacks the edit, and if a dry run lists nothing.

**To avoid it.** Run `depot salvage` when a member says `log_unreadable`.

**Test.** `TestTheEditsThatFollowALostOneArriveWithNoOperator` is expected to fail.
