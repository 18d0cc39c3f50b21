# Forks10: A third life that loses its store finds its twin taken

2027-01-06. Open, and narrowed. Found by its developer while fixing Forks1, in seed 715 of `TestSchedulesOfTroubledReverts`.

**How it showed.** A machine is resumed twice from one snapshot of its memory, and each time loses its store before it meets a peer. The last life's writes stay in the log that was set aside.
The member says `salvage_waits`, logs that another life has used the dot, and never answers.

**Cause.** Edit recovery brings another life's edits back under the origin's twin, and there was only one.

**Fix.** An origin has four twins, and a life takes the first that is not shown to be another's. `TestRecoveryKeepsTheWritesOfEachLifeThatLosesItsStore` shows it. Each copy that is delivered now looks under four names for removals that wait, where it looked under one.

**What is left.** Recovery still refuses in the same way, and keeps the log, in two cases. Each has a test that is expected to fail.

- A fifth such life: `TestRecoveryKeepsTheWritesOfMoreLivesThanAnOriginHasTwins`.
- A life that was resumed from a snapshot of one that has been recovered, and so begins under that one's twin: `TestRecoveryKeepsTheWritesOfALifeThatWasResumedFromARecoveredOne`.
  It would have to change its name midway, while its patches name the edits that the two share. That was not tried.
