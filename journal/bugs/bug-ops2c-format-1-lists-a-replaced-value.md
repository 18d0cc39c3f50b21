# Ops2c: A salvage of a folder with no hashes lists a replaced value, and may hold back unsent edits

2027-01-09. Open. Found by a model that read the tests of [Ops2b](bug-ops2b-format-1-taken-for-a-fork.md), as a case that its fix leaves.

**How it showed.** The salvage of a sound folder of release 1.0 lists `wagon/4`, which the cluster had replaced, as a value that may have been deleted. If an unsent edit wrote such a key, its batch is listed too, and an import does not make its removals and increments (D25, D26).

**Cause.** With no hashes, nothing shows whether the cluster replaced that value or another life's.

**What was cured.** The test's backup listed all its unsent edits, though none had written a key in doubt. That was [Hulk3](bug-hulk3-converted-sum-holds-back-a-backup.md).

**What failed.** The cluster still had a tombstone with the replaced value's dot, key and millisecond. Counting such a match as common passed this bug's test, 3 runs of 3. It failed 3 of 3 once the salvage waited until the tombstones were trimmed, which takes under a second there. An operator is always later than that, so it was not kept.

**Why the replaced value must be listed.** Take a folder whose dots 1 to 5 the cluster covers, and has since replaced and trimmed.

1. In one history those were the folder's own edits. To enter `wagon/4` brings a replaced value back (B10).
2. In the other the machine was resumed, and the cluster had dots 1 to 5 of its first life. The folder has the only copy of `wagon/4`, and to pass it over loses a write (B19).

Release 1.0 stored no hash, so both leave the same bytes on every disk. Only a list is safe in both.

**What is left to try.** That does not show that an unsent batch must be listed too. The cluster lacks it in both histories, so its own writes could be entered whole (D8), and only the older value listed. That needs the batch's bounds and amounts, which a folder's log has and a backup may not.

**To avoid it.** Let all edits leave before the upgrade, and check the list.

**Test.** `TestASalvageOfFormat1ListsNoReplacedValue` is expected to fail.
