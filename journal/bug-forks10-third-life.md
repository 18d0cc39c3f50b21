# Forks10: A third life that loses its store finds its twin taken

2027-01-06. Open, and narrowed. Found by its developer while fixing Forks1, in seed 715 of `TestSchedulesOfTroubledReverts`.

**How it showed.** A machine is resumed twice from one snapshot of its memory, and each time loses its store before it meets a peer. The last life's writes stay in the log that was set aside.
The member says `salvage_waits`, logs that another life has used the dot, and never answers.

**Cause.** Edit recovery brings another life's edits back under the origin's twin, and there was only one.

**Fix.** An origin has four twins, and a life takes the first that is not shown to be another's. `TestRecoveryKeepsTheWritesOfEachLifeThatLosesItsStore` shows it. Each copy that is delivered now looks under four names for removals that wait, where it looked under one.

A life that was resumed from a snapshot of one that has been recovered begins under that one's twin. It now goes on under another from where they part, and a running sum that crosses there gets an interim offset.
`TestRecoveryKeepsTheWritesOfALifeThatWasResumedFromARecoveredOne` shows it. Each batch that is recovered under a twin is looked for under all four.

**What is left.** Each case has a test that is expected to fail.

- A fifth such life is refused in the same way, and its log is kept: `TestRecoveryKeepsTheWritesOfMoreLivesThanAnOriginHasTwins`. If it has no dot in common with one of the four, it shares that one's twin,
  and a counter that both add to is wrong: `TestMoreLivesThanAnOriginHasTwinsKeepTheirIncrementsThoughTheyDoNotOverlap`. More twins would only move the limit. A name that is drawn from the life's first hash has none,
  but the removals that wait for a copy are found by working its former name out from its new one. That was not built.
- A life that was resumed from a recovered one is refused from where it sets a counter that either has added to, since its offset would have to be split between two twins: `TestRecoveryKeepsASetByALifeThatWasResumedFromARecoveredOne`.
- If such a life has reached another member, which returns after the recovery, the edits that the two lives share show and count twice: `TestALifeThatWasResumedFromARecoveredOneShowsOnceThoughAHolderOfItReturns`.
  That member's branch and the first twin then have the same edits, and only then part. It was the same while recovery refused.
