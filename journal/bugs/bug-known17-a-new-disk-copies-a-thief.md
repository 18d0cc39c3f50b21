# Known17: A new disk copied a member that was removed by force

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the known issues.

**How it showed.** A stolen depot was removed by force, and then deleted a record. Another member lost its disk, reached only the thief, copied it, and passed the delete on.

**Cause.** An empty disk knew of a removal only from its peers.

**Fix.** `depot member remove --force` notes the removal in every identity in the operator's folder, and in those issued later. A member obeys that from its start, and writes the record again if no disk has it.

**Test.** `cmd/depot/testdata/banned.txtar`. `TestTwoRestoredDisksThatEachHoldAnOnlyCopyFillEachOther` is the history that rules out waiting to hear from all.

**Cost.** The command rewrites one file for each member. Away from the folder, it says how to finish the job there.

**What is left.** A disk and an identity that are both from before the removal still believe the thief.

**Tried, and dropped.** A rough patch let an empty or restored disk stage a copy, but take in nothing until a third member was in reach or excused. It failed 24 stories. Some would pass with an exchange of member lists, which the patch lacked.
Others cannot, such as `TestAnEmptyDiskIsNotMadeReadyByAnExpiredPeer`, which demands that any connected pair converges (D40). An empty disk that reaches one of two members sees the same whether that one is the thief or the other is merely cut off.

**Fixed since.** [Known17b](bug-known17b-a-restored-disk-copies-a-thief.md).
