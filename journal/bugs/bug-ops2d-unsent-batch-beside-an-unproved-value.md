# Ops2d: A salvage of format 1 only listed an unsent batch that wrote a key with a replaced value

2027-01-10. Fixed. It was part of [Ops2c](bug-ops2c-format-1-lists-a-replaced-value.md). A model that read that entry's argument found that it does not cover this.

**How it showed.** On release 1.0, Leeds replaced York's last sent values. York then saved a batch that wrote two of those keys, deleted a third and moved a count to a fourth. After the upgrade and a refill, its salvage listed all four and entered nothing. An import does not make the removal, or add to the counters (D8, D25, D26).

**Cause.** With no hashes, the replaced values may have been another life's. One such version put its whole key in doubt, and the key held back its batches.
And if the unsent batch was of a later start, the earlier one was not compared by its contents at all, since the folder had gone no further in it than the cluster. The report then named York as forked.

**Fix.** Such a start is compared too. A version that is suspect only for want of hashes, and of which the cluster has no trace, is listed by itself. The key's other edits are entered, since the cluster lacks them whichever life made them, and it holds no batch back.

**Cost.** A pass over the member's store for each such start. If the machine was resumed after all, what the listed version had removed is removed with the unsent edits, as it already was if one of those replaced it.

**Test.** `TestASalvageOfFormat1EntersAnUnsentBatchBesideValuesInDoubt`, on folders that release 1.0 writes.
