# Seed2b: A refilled disk stays apart if nobody can say how old a forced removal is

2027-01-10. Open. Found by the model that fixed [Seed2](bug-seed2-refill-before-a-forced-removal.md), as a case that its fix leaves.

**How it shows.** A disk copies a member, which is then removed by force across a cut. The remover's machine is rebooted or paused before the two link, or the disk has restarted since the removal. The disk says `copied_removed_member`, and stays apart until it is salvaged (B9). So it does, rightly, if it copied the member after the removal.
`TestSchedulesOfAgingClusters` still does not converge at seed 9146, in which the members restart every few seconds and the removed one goes on serving.

**Cause.** No monotonic clock spans a reboot. Only wall clocks then tell an edit from before the removal from a thief's, and [a wrong one lets the thief in](bug-gantry1-wrong-clock-lets-a-thief-in.md).

**What was cured.** At first any restart of the remover's process did this, as for an upgrade. The kernel's uptime outlasts a process, so the remover now saves that with the boot's ID, the wall clock and the hardware clock. A later start believes it only if the boot is the same, and the other clocks have kept pace to within two seconds. That is no weaker than what a running process can check.
The disk's own span is not saved. Its error would have to be on the short side, and it changes in every round.

**What is left to try.**

| option | price |
| --- | --- |
| Members pass the age on with their reports, so that any one which stays up keeps it | A new field in every report. It does not help a remover that is alone |
| The disk sets its folder aside, refills, and salvages that unasked, with the removed member's edits only listed | It converges in every history. But the disk may have the only copy of confirmed writes, so it must not answer until that salvage has run, and a salvage needs a member that answers |
| Link if the disk's member has never reported the removal | That is no worse than for a sound member which has not heard (W21), and needs no clock. It fails Gantry1's test, so it gives up a part of D46 for B9 |

**Test.** `TestADiskThatWasRefilledBeforeAForcedRemovalConvergesThoughItsRemoverIsRebooted` is expected to fail. `TestARemoverThatHasRestartedLetsInNothingOfTheThief` and the tests beside it check the part that is cured.
