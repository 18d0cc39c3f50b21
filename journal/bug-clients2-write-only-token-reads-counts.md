# Clients2: A token that cannot read could find a count

2027-01-05. Fixed.

**How it showed.** Whether an increment was refused for overflow told whether the count was above any chosen number. The context of an increment also spelled out the depot's running sum, with other clients' increments in it.

**Cause.** Neither looked at the writer's rights, and contexts are signed but not secret.

**Fix.** Such a token's increment is never refused for overflow: the sum is exact, as it is for concurrent ones. A context leaves out the amount of a sum that its writer has seen only in part.

**Tests.** `TestAWriteOnlyTokenCannotFindACountByWhatOverflows` and `TestTheContextOfAnIncrementShowsNoOtherClientsSumToATokenThatCannotRead`.

**Cost.** Such a token can take a counter past 64 bits.
