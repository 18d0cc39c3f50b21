# Net7: An expired member ended its refusal by copying another

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** Two members expired together. One heard of that, and passed on the verdict. The other resynced from it, turned `ready`, and served a record that had been deleted and trimmed.

**Cause.** A verdict does not say what its subject lacks, so that refusal had no floor.

**Fix.** A member tells its links its floor, ahead of any verdict, and a refused member waits for those floors too (`replication/floors.go`). A floor is now the whole watermark, since the next member may lack another part of it. The ways in which a floor ends are unchanged.

**Test.** `TestExpiredMembersDoNotEndTheirRefusalsByCopyingEachOther`.

**Cost.** Such a member answers 503 until it reaches a current one. A neighbour of release 2.0 tells no floor.

**Rejected,** all by argument. Refusing a refused sender deadlocks the history in `TestTwoSidesThatExpiredEachOtherMergeWithNothingLost`. Sending the floor as a watermark would refuse the neighbour again after each resync, even when the edits are lost for good. Sending it with the copy misses a third member, which may be copied before it has been told.
