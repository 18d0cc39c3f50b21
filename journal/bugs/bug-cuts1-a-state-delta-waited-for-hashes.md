# Cuts1: Two linked members never converged, since a state delta waited for hashes

2027-01-10. Fixed. Found by a model that reviewed release 3.0. Release 2.0 does not have it.

**How it showed.** With only cuts, and no resume, one member had an origin's edits by a state delta. Another that was behind it said `hashes_awaited`, and took nothing for as long as the rest were cut off (B9, D40).

**Cause.** The fix of [Resumed1](bug-resumed1-state-delta-joins-two-branches.md) had the asker wait for a keeper of the hashes, and W15 was widened to allow that.

**Fix.** Nothing waits. Both ends keep [an escrow](../escrow.md), so what the wait protected is still not lost. The exception in W15 has gone, with the operator's excuse for a state delta, and the keepers' word on what they had pruned and who had been removed.

**Tests.** `TestMembersThatWereOnlyCutOffConvergeWithoutTheKeepers`, and `TestAStateDeltaWaitsForNoKeeper`, which no longer excuses anybody.
