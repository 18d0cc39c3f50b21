# Seed2b: A refilled disk stays apart if nobody can say how old a forced removal is

2027-01-10. Open. Found by the model that fixed [Seed2](bug-seed2-refill-before-a-forced-removal.md), as a case that its fix leaves.

**How it shows.** A disk copies a member, which is then removed by force across a cut. The remover restarts or pauses before the two link, or the disk has restarted since the removal. The disk says `copied_removed_member`, and stays apart until it is salvaged (B9). So it does, rightly, if it copied the member after the removal.
`TestSchedulesOfAgingClusters` still does not converge at seed 9146, in which the members restart every few seconds and the removed one goes on serving.

**Cause.** No monotonic clock spans a restart. Only wall clocks then tell an edit from before the removal from a thief's, and [a wrong one lets the thief in](bug-gantry1-wrong-clock-lets-a-thief-in.md).

**What is left to try.**

| option | price |
| --- | --- |
| Members pass the age on with their reports, so that any one which stays up keeps it | A new field in every report. It does not help a remover that is alone |
| The disk sets its folder aside, refills, and salvages that unasked, with the removed member's edits only listed | It converges in every history. But the disk may have the only copy of confirmed writes, so it must not answer until that salvage has run, and a salvage needs a member that answers |
| Link if the disk's member has never reported the removal | That is no worse than for a sound member which has not heard (W21), and needs no clock. It fails Gantry1's test, so it gives up a part of D46 for B9 |

**Test.** `TestADiskThatWasRefilledBeforeAForcedRemovalConvergesThoughItsRemoverRestarts` is expected to fail.
