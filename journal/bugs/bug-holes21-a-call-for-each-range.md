# Holes21: Damage in many places takes a call for each, so its repair misses the bound

2027-01-06. Fixed, by [copies and the log](../copies-and-the-log.md): one call asks for every range, and no loss is accepted by asking peers. Found by the promise check, in two recorded runs, and traced in the simulator by a developer.

**How it showed.** At seed 965433309 of `depot-lab record --faults all`, members took 152 rounds of 100 ms to copy 44 MB after an accepted loss. At seed 162973856 three calls to accept the loss of 64 ranges each outlasted the recorder's minute, and a fourth ended.
Nothing was lost, and no answer was wrong.

**Cause.** A member repairs one part of one range at a time. Each takes a new connection, which is three round trips, and so does each answer that a peer has no good copy. It asks one peer about all its ranges before it asks the next.
So the time goes by ranges, peers and round trips, and not only by bytes. The simulator shows that with no load at all. These are the rounds that five members took, in one play each:

| damage | round; round trip | one is damaged | only one is sound |
| --- | --- | --- | --- |
| 47 ranges, 182 kB | 1 s; 30 ms | 5 | 9 |
| the same | 1 s; 100 ms | 15 | 41 |
| the same | 100 ms; 30 ms | 57 | 72 |
| 6 ranges, 21 MB, which the link carries in 50 rounds | 100 ms; 30 ms | 71 | 121 |

An acceptance waits for any search that has begun, asks every member about every range, and then does so again for the remnants. With 47 ranges and five members that took a minute, at a round trip of 30 ms.
Neither the member nor `depot damage accept` has a deadline, and the ranges that a call has ended stay so. But a call that is cut short forgets whom it has asked, so a caller that always hangs up before the remnants never ends it.

**Why it is open.** A cure is a request for many ranges at once, or several repairs at a time. The first is a new message, and the second changes how a repair learns of the edits that pass it. Neither is small, and neither was tried.
To remember the answers of an earlier call would pass over a good copy that has come since.

**Tests.** `TestManySmallRangesAreRepairedWithinTheBound` and `TestAnAcceptanceThatIsCutShortGoesOnWhereItWas` are expected to fail. `TestALossOfManySmallRangesIsAcceptedForACallerThatWaits` passes.

**What to do.** Wait, and call the member itself, with no proxy between that has a deadline.
