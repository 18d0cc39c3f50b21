# Ops2c: A salvage of a folder with no hashes lists a replaced value, and may hold back unsent edits

2027-01-09. Open. Found by a model that read the tests of [Ops2b](bug-ops2b-format-1-taken-for-a-fork.md), as a case that its fix leaves.

**How it showed.** The salvage of a sound folder of release 1.0 lists `wagon/4`, which the cluster had replaced, as a value that may have been deleted. An unsent batch that wrote such a key was listed too, which is now [Ops2d](bug-ops2d-unsent-batch-beside-an-unproved-value.md).

**Cause.** With no hashes, nothing shows whether the cluster replaced that value or another life's.

**What was cured.** The test's backup listed all its unsent edits, though none had written a key in doubt. That was [Hulk3](bug-hulk3-converted-sum-holds-back-a-backup.md).

**What failed.** The cluster still had a tombstone with the replaced value's dot, key and millisecond. Counting such a match as common passed this bug's test, 3 runs of 3. It failed 3 of 3 once the salvage waited until the tombstones were trimmed, which takes under a second there. An operator is always later than that, so it was not kept.

**Why the replaced value must be listed.** Take a folder whose dots 1 to 5 the cluster covers, and has since replaced and trimmed.

1. In one history those were the folder's own edits. To enter `wagon/4` brings a replaced value back (B10).
2. In the other the machine was resumed, and the cluster had dots 1 to 5 of its first life. The folder has the only copy of `wagon/4`, and to pass it over loses a write (B19).

Release 1.0 stored no hash, so both leave the same bytes on every disk. Only a list is safe in both.

**What still holds a batch back.** By the code, an unsent increment does, if the cluster has an earlier sum of the same start and nothing confirms that sum. A folder's log confirms it, but a backup has only the later sum. Whether to add the difference or the whole depends on the same two histories. An import does not make that batch's removals and increments (D25, D26).

**Level 4 changes nothing.** Both arguments rest on what release 1.x did not write, in a folder that no later release has served. No format can add that afterwards. In each case the value is listed, so none is lost unless the list is ignored.

**A second reading, 2027-01-10,** by a model that wrote none of this. It read the code, and built nothing. Both arguments hold. Stamps might tell the histories apart, but the cluster's went with the tombstones, and two lives with frozen clocks can share them.
For the counter, a backup's sum of 7 over the cluster's 5 needs 2 in one history. In the other it needs 7 less what the lives had in common, which nothing records.
The safe refusal is there already: such a value's line says `may_be_deleted`, and an import refuses it until a person has removed that field. So the cost is a false alarm and work by hand, and nothing is lost in silence.

**To avoid it.** Let all edits leave before the upgrade, and check the list.

**Test.** `TestASalvageOfFormat1ListsNoReplacedValue` is expected to fail.
