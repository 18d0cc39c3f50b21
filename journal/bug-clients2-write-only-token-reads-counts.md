# Clients2: A token that cannot read could find a count

2027-01-05. Open.

**How it showed.** Whether an increment was refused for overflow told whether the count was above any chosen number. The context of an increment also spelled out the depot's running sum, with other clients' increments in it.

**Cause.** Neither looked at the writer's rights, and contexts are signed but not secret.

**What was done.** Such a token's increment is never refused for overflow: the sum is exact, as it is for concurrent ones. A context leaves out the amount of a sum that its writer has seen only in part.

**What is left.** An increment that would take the depot's running sum past 64 bits begins a new sum, and its context shows that. So such a token can try amounts, and take each back, until one does. That gives the sum of this run's increments at this depot, to within its step.
A context must name its sums, or a set with it would give a wrong total. Hiding them needs contexts that are secret as well as signed, and a set's 428 would still tell.

**Tests.** `TestAWriteOnlyTokenCannotFindARunningSumByItsContexts` is expected to fail. What was done is shown by `TestAWriteOnlyTokenCannotFindACountByWhatOverflows` and `TestTheContextOfAnIncrementShowsNoOtherClientsSumToATokenThatCannotRead`.

**Cost.** Such a token can take a counter past 64 bits.
