# Forks10: A third life that loses its store finds its twin taken

2027-01-06. Replaced by [finding forks](../forks.md). Found by its developer while fixing Forks1, in seed 715 of `TestSchedulesOfTroubledReverts`.

**How it showed.** A machine is resumed twice from one snapshot of its memory, and each time loses its store before it meets a peer. The last life's writes stay in the log that was set aside.
The member says `salvage_waits`, logs that another life has used the dot, and never answers.

**Cause.** Edit recovery brings another life's edits back under the origin's twin, and there was only one.

**Fix.** An origin has four twins, and a life takes the first that is not shown to be another's. `TestRecoveryKeepsTheWritesOfEachLifeThatLosesItsStore` shows it. Each copy that is delivered now looks under four names for removals that wait, where it looked under one.

A life that was resumed from a snapshot of one that has been recovered begins under that one's twin. It now goes on under another from where they part, and a running sum that crosses there gets an interim offset.
`TestRecoveryKeepsTheWritesOfALifeThatWasResumedFromARecoveredOne` shows it. Each batch that is recovered under a twin is looked for under all four.

A fifth life that has no dot in common with one of the four shares that one's twin, and a counter that both added to was wrong without a word: 8004 for 5005. Recovery now looks for such a counter first, and puts back nothing of that life.
The member says `salvage_waits`, and its log names the document. One start with `--accept-stale-data` puts the edits back, and the operator then sets the counter. `TestALifeThatMustShareATwinMakesNoCounterWrongUnasked` shows it.
It costs that member's service until then, and a read of each document that the log adds to, once all four twins are taken. Only the last such document is named.
A first attempt refused only a twin that held none of the log's dots. It never did, since the log also has the edits from before the fork, whose dots the earlier lives had used.

**What is left.** Each case has a test that is expected to fail.

- A fifth such life is refused in the same way, and its log is kept: `TestRecoveryKeepsTheWritesOfMoreLivesThanAnOriginHasTwins`. If it has no dot in common with one of the four, and both add to a counter,
  it waits, and the counter is wrong if the operator goes on: `TestMoreLivesThanAnOriginHasTwinsKeepTheirIncrementsThoughTheyDoNotOverlap`. More twins would only move the limit. A name that is drawn from the life's first hash has none,
  but the removals that wait for a copy are found by working its former name out from its new one. That was not built.
- A life that was resumed from a recovered one is refused from where it sets a counter that either has added to, since its offset would have to be split between two twins: `TestRecoveryKeepsASetByALifeThatWasResumedFromARecoveredOne`.
- If such a life has reached another member, which returns after the recovery, the edits that the two lives share show and count twice: `TestALifeThatWasResumedFromARecoveredOneShowsOnceThoughAHolderOfItReturns`.
  That member's branch and the first twin then have the same edits, and only then part. It was the same while recovery refused.

Nothing has been tried for the last two. The first of them is a refusal already.
