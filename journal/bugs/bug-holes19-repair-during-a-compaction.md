# Holes19: a repair that ended during a compaction brought a deleted value back

2027-01-06. Fixed. Release 1.0 has it too.

**How it showed.** Found by an independent tester of the last fixes, with real processes, in 8 runs of 8. A value was in an old table, and its trimmed delete in a damaged block of a newer one.
A compaction read the value's block, and then that failed too. The repair ended before the compaction did. One replica had the value again, for good, under equal clocks.

**Cause.** A repair writes a removal only for the keys that its walk finds, and counts on a lost block never being read again. The compaction had already copied this one.
The block could fail its read or its checksum, during the merge or while the manifest was synced.

Its developer found a twin while fixing it: the walk cannot read a block, and that recovers before the repair ends. The repair was then refused only if its hole was of this disk's own damage, and not if it had come from a peer.

**Fix.** A compaction is dropped if a block that it has read has been lost since. That check and its install are under one lock, which is also taken to note damage, so no block is lost between them.
A block that the merge itself finds damaged does not drop it, or it might never end on a failing disk. When a block recovers, every hole over it counts as new, so the repair begins again.

**Tests.** `TestAMendIsNotUndoneByACompactionThatReadABlockBeforeItWasLost`, for both faults at both moments, `TestAMendIsRefusedIfABlockThatItsWalkCouldNotReadHasComeBack` and `TestACompactionIsNotDroppedForABlockThatItFindsDamagedItself`.

**Cost.** Such a compaction is done again. A read that finds new damage in its tables waits while it writes the manifest, and so for room if the disk is full just then ([Holes23](bug-holes23-damage-waits-for-a-compaction.md)). No format changes.
