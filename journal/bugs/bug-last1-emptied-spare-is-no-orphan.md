# Last1: An emptied spare is neither sent nor kept

2027-01-09. Fixed. Found by a model that tested the fix of [Van3](bug-van3-narrowing-drops-every-spare.md), which had caused it.

**How it showed.** An edge wrote a batch under two prefixes, and lost one of them. Every member was restored. The edge erased its value under the other, and its export lacked it (D64).

**Cause.** An install kept no orphan for a spare that would be sent again. An emptied spare is sent, but has no writes.

**Fix.** Only an operation that still has its writes is left out of the orphans.

**Test.** `TestAnEdgeKeepsTheValuesOfAnEmptiedSpareAsOrphans`.

**Cost.** One more read for each of the edge's own values that the members have lost.
