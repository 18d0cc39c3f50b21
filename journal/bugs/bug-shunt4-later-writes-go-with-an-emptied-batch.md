# Shunt4: An edge emptied the spares that followed a batch which the backup had

2027-01-09. Fixed. Found by an independent tester, a model. The fix of [Signal13](bug-signal13-a-save-set-aside-still-counts.md) had caused it.

**How it showed.** An edge lost a prefix, and every member was restored. Later batches that continued an emptied one's counter were not sent again, and their delete was undone with no trace (D64).

**Cause.** They were emptied when the prefix went, before anybody knew what the backup had.

**Fix.** That rule is undone at edges. A tablet keeps it, since it lists every such save, deletes too.

**Test.** `TestAnEdgeSendsAgainWhatFollowsAnEmptiedBatchThatTheBackupHas`.

**Cost.** Edges have [Shunt5](bug-shunt5-a-later-increment-carries-a-dropped-one.md).
