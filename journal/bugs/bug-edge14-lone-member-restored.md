# Edge14: An edge deleted its own write when its only member was restored

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** The write was then nowhere.

**Cause.** With one member, a stable write is on one other disk, and the edge had let it go.

**Fix.** Under such a parent it keeps sent operations as spares, which go again under their old labels. Older ones are kept as orphans. See [last copies at edges](../last-copies-at-edges.md).

**Test.** `TestAnEdgeSendsItsRecentWritesAgainToAnOnlyMemberThatIsRestored`.

**Cost.** Up to `--log-limit` of spares, twice.

[Edge14b](bug-edge14b-tablet-drops-a-save-after-a-restore.md) and [Edge14c](bug-edge14c-delete-lost-with-every-member.md) extend this to tablets, and to any cluster.
