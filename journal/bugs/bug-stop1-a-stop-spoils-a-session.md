# Stop1: A session that met a clean stop made the disk stale

2027-01-09. Fixed. Found by seed 4 of `TestSchedulesOfRottingDisks`, once in about a thousand plays.

**How it showed.** A member was stopped cleanly, and after its start answered `syncing`, though its disk was whole. It would have done so until it had heard from every other member. Nothing was lost, and no answer about a key was wrong.
The trace gave no reason, since the simulation dropped all that a member logged while it stopped.

**Cause.** `Holds` entered the engine, and `Heads.Judge` then entered it again. If `Close` began in between, `Judge` said that the session's mark was lacked, which is proof of an old disk, and the stop saved that.
A start's calls wait for its greeting, and a stop releases them just before it closes the replica. A write's context has the same check, and could be refused as from another life.

**Wrong guesses.** The member had twice started on a full disk, so its marker was suspected first. Printing the node state at the failure showed the real reason.

**Fix.** A caller that has entered the engine judges without entering again. The simulation keeps the warnings of a clean stop.
With a pause of 1 ms forced between the two entries, on one thread, the seed failed 60 times in 60 before the fix, and never in 60 after it.

**Test.** `TestACallThatAStopOvertakesIsNotTakenForOneOfAnotherLife` and `TestSessionsThatMeetAStopLeaveTheDiskTrusted`.
