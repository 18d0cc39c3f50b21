# Net3: A removed member was `ready`

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** Reads got 403 while `/readyz` was 200 and `depot_ready` 1, so a proxy went on sending it clients.

**Cause.** Reads, edges and the status each had their own test of whether the member may serve.

**Fix.** All three ask `Node.mayServe`. The status has a third state, `removed`.

**Test.** `TestARemovedMemberIsNotReady`.

**Cost.** A program that reads `state` may meet the new value.
