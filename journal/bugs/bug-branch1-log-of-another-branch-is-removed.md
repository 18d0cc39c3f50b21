# Branch1: A quarantined log with another branch is removed

2027-01-08. Fixed. Found by testing code that [no test reached](../what-else-could-go.md).

**How it shows.** A resumed machine uses its dots twice. One branch is left only at York, whose store then cannot be opened, and is set aside with its log. York is refilled with the other branch.
If the log's branch is the longer, York says `dots_used_twice`, and a salvage keeps both. Otherwise York removes the log and says nothing, and that branch's acknowledged writes are lost.

**Cause.** Recovery reads only the batches that the clock lacks, and removes a log once the clock covers its last dots. Peers are shown the log's own heads, but not those of other members' origins.

**The cure.** Before a log is removed, its last readable head of each origin is judged, as in a salvage: by the replica, or else by the members that keep that origin's hashes (`datadir/branches.go`).
The calls run in the background, for eight origins at once, since the node's round must not wait for a keeper that is away.

| the head is | the log |
| --- | --- |
| confirmed | may go |
| of another branch | stays, and the member says `dots_used_twice` |
| unjudged, and a keeper is away, behind or on another branch | stays; the keepers are asked again after a pause that doubles up to 60 rounds |
| unjudged, and the node state names its origin as forked | stays, so a restart or the pruning of hashes cannot undo a finding |
| unjudged, though every keeper has answered | may go, or ordinary logs would stay for ever |

**What is left.** A fork whose hashes no keeper has any longer is still missed. A log that waits for a keeper takes room, and no condition says why.
The check reads the log once more at each start. Its cost in a large cluster has not been measured.
One run started the holder with `--accept-stale-data` before its refill, with only a peer that had no hashes in reach. After a state delta the holder lacked a write of the other branch.
That looks like the stated limit on state deltas between members without hashes, but was not traced.

**Tests.** `TestAForkIsFoundThoughTheBranchThatWasSetAsideIsTheShorter`, `TestAForkIsFoundThoughTheBranchThatWasSetAsideIsEquallyLong` and `TestALogThatWasSetAsideWaitsForAKeeperOfHashes`.
