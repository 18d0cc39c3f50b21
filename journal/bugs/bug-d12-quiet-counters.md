# D12: A restart forgot which counters to fold

2027-01-05. Withdrawn: no counter is folded any more, which is a cost and not a fix. Found by an independent review of documents in release 1.0.

**How it showed.** After its depots had restarted, a quiet counter kept five entries for 200 rounds, where the guide promised one number.

**Cause.** The list of counters to fold was only in memory.

**What became of it.** Folding gave wrong totals, and [was undone](../undo-folding.md). So the promise that a quiet counter is one number is gone, and every counter now grows.
The limit that this growth meets is [D10](bug-d10-too-many-sums.md), which is open.

**Test.** `TestASmallDocumentTakesIncrementsHoweverManyRunsHaveChangedIt`, which is expected to fail.
