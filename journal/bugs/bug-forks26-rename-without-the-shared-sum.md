# Forks26: A rename without trails counts a shared sum twice

2027-01-06. Replaced by [finding forks](../forks.md). Found by the schedules of troubled reverts, in seeds 9200622 and 9200910, which were first taken for [Forks1](bug-forks1-trail-out-of-reach.md).

**How it showed.** A member held a resumed machine's first life. Its log had dropped the first of those edits, and a flipped bit took its trails. It had no links, so it was the one to rename its branch. A counter was then too high everywhere, by what the machine had added before its snapshot.

**Cause.** A running sum that crosses a fork becomes two, and the rename adds a correction for what they share. It learns that amount from the branch's first increment, which says what it goes on from. Only the log and the trails have that. With neither it made no correction, wherever it had put the fork.

**Fix.** Either end may give way. While a member is still searching for gaps in its trails, it names in each meeting the origins whose first unstable edit it has no trail of. If only one end names the origin, the other renames its branch.
`TestASumThatTwoLivesShareCountsOnceThoughAHolderOfOneHasLostItsTrails` shows it, and `TestTroubledRevertsInWhichAHolderHasLostASharedSum` has the seeds.

**Cost.** The other end's branch may be the one that nearly every depot holds, and each of those then stops for a pass over its records. If that end is the machine, and has restarted, it may wait for the operator to place the fork.
A meeting's first message has one more field in format 2. During a search it waits for one lookup in the trails for each origin that is not stable. That was not measured at full size.

**Narrowed again.** A holder whose search had ended, or whose trails had expired, named nothing, and still gave way. It now looks in its trails when it is about to. If the origin's is lost it ends that meeting, and names what it has lost in each one from then on.
`TestASumThatTwoLivesShareCountsOnceThoughEveryHolderOfOneHasLostItsTrails` shows it. That costs one more meeting at such a fork, and the lookups in every meeting until the replica is opened again.

**What is left.** Both ends have lost their trails, or the gap begins later than the first unstable edit. `TestASumThatTwoLivesShareCountsOnceThoughBothHaveLostTheirTrails` is expected to fail, with the same count as before that attempt.
Nothing was tried for the later gap. It needs a walk through the origin's trail, where this is one lookup.

**What was weighed.** Looking in the trails at every meeting is, while any depot is away, a seek in each era for each of 600 origins, before every link.
An interim offset of the first sum that is known would lose the increments in the gap, where these count twice. If both lives have lost their first increment, no disk has the amount that they share.
