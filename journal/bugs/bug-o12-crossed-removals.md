# O12: Two removals that crossed left a cluster that could never write again

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

**How it showed.** Two depots that were cut off were each asked to remove the other. Both ended `leaving`, and refused writes, removals and additions.

**Cause.** No leaving member could change the roster, and nothing withdraws a removal.

**Fix.** While every member is leaving, any of them may add a member, or revoke a token. The newcomer fills from them, takes writes, and finishes the removals. The status says to do that.
A way to cancel a removal would have needed a new kind of record, and a leaver that takes writes again is what the drain's other rules guard against.

**Test.** `TestAMemberIsAddedToAClusterInWhichAllAreLeaving`.

**Cost.** Such a cluster takes no writes until a member has been added.
