# Clients2: A token that cannot read could find a count

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** In four ways. Whether an increment was refused for overflow told whether the count was above any chosen number. The context of an increment spelled out the depot's running sum, with other clients' increments in it.
An increment that would take that sum past 64 bits began a new one, which its context showed, so trying amounts found the sum. And a patch that was padded to a limit was refused or not by the digits of the count, or the bytes of the sum.

**Cause.** Nothing looked at the writer's rights, and contexts are signed but not secret.

**Fix.** Such a token's increment is never refused for overflow: the total is exact, as it is for concurrent ones. A context leaves out the amount of a sum that its writer has seen only in part.
In format 2 a running sum has 128 bits, so no amount ends one. And for such a token every count and every sum is taken to be of the greatest length.

Readers of a count that has passed 64 bits get its exact digits. Go's `Counter` gives an error, and the JavaScript client, which rounded it in silence, says `rounded`.

**Tests.** `TestAWriteOnlyTokenCannotFindACountByWhatOverflows`, `TestTheContextOfAnIncrementShowsNoOtherClientsSumToATokenThatCannotRead`, `TestAWriteOnlyTokenCannotFindARunningSumByItsContexts`, `TestAWriteOnlyTokenCannotFindACountByWhatIsTooLarge`,
`TestARunningSumThatWouldPass64BitsEndsOnlyInFormat1`, and `large counts` in the clients' suite.

**Cost.** Such a token can take a counter past 64 bits, and meets the limits of size some tens of bytes sooner for each counter. A sum of over 64 bits is new in format 2, so until then it can still find a running sum. The limits still tell it how long a document's other values are.
