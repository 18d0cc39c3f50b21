# Rollout5: A salvage missed a delete of a write that an edge had sent again

2027-01-09. Fixed. Found by an independent tester, a model. No release had it, since an edge of 2.0 sends no stable write again.

**How it showed.** An edge wrote a key, a crew deleted it, and every member was restored from an older backup. The edge sent its write again. The salvage of an old folder exited with 0, and the deleted value stayed (D36, D65, B10).

**Cause.** The salvage knew of such a removal only by a version that was left, or by the first making's ban. Both are trimmed once they are stable.

**Fix.** If the receipt in a folder's store covers the write, and its sound record has no version of it, the write was removed there, and the salvage removes the new making. If that receipt says that the number may have been passed over, the key is listed.
A salvage that comes before the edge has sent its writes cannot know their keys, so it says to salvage once more.

**Test.** `TestASalvageMakesTheTrimmedRemovalsOfWritesThatAnEdgeHasSentAgain`.

**Cost.** Each folder's receipts are read once.
