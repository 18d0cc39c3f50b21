# Edge14c: An edge's delete is undone when every member is restored

2027-01-09. Fixed. Found by the model that fixed [Edge14](bug-edge14-lone-member-restored.md), as a case that its fix left.

**How it showed.** In a test. An edge deleted a value, and all three members were then restored from an older backup. The value came back at the edge, whose disk had lasted (D64).

**Cause.** An edge kept spares only under an only member.

**Fix.** It keeps [spares](../last-copies-at-edges.md) under any cluster, and a hello no longer says whether its parent is alone.

**Test.** `TestAnEdgesDeleteOutlivesTheRestoreOfEveryMember`.

**Cost.** Every edge keeps up to `--log-limit` of sent writes, twice, for seven days. An older write goes back with the members: a finite disk needs some such bound.
