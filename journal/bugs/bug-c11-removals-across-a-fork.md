# C11: Deletes with carried contexts are dropped after a fork

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

An acknowledged delete or overwrite left the value that it had seen, at some replicas or all. There were three ways:

- The renamed branch was the longer, so the dot's old name was never covered. [K9](bug-k9-both-branches-renamed.md) has the fix.
- A replica that knew of the fork struck from a context each doubled dot that it did not hold. It now leaves it in.
- A replica that held the other branch struck the version from the write. It now names it as one that it has not had, so the removal is pending and nobody depends on it.

The schedules' ledger excused all this, by demanding a removal only of a context that had just been read at the same replica. It now demands it of every context.

`TestReplicasAgreeOnADeleteThatCrossesARename`, `TestADeleteFromBeforeARenameRemovesWhatItSaw`, `TestADeleteAfterARenameRemovesWhatItSaw` and `TestADeleteAtAHolderOfTheOtherBranchRemovesWhatItSaw` show it.

**Cost.** A write whose context names a version that has gone, and is not recent, now reads the trails. A removal of a life that was lost stays pending for good, as that of any lost dot does.
