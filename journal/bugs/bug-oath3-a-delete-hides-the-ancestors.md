# Oath3: An edge's write leaves a value that a member's lost delete had removed

2027-01-09. Open. Found by an independent tester, a model. Release 2.0 has it too.

**How it showed.** A cut-off parent deleted a value, and put another with the delete's context. Its edge replaced that, and the parent lost its disk. The first value was back beside the edge's (B5, B10).

**Cause.** An edge learns a member's ancestors from the versions that it sees an edit take. It keeps nothing of a delete, and the later put takes only a tombstone.

**What was tried.** A member's version listed the record's gone dots if it dropped a tombstone that was not stable. That passed the test. It was not kept, because it cures only a value that a member wrote, and adds bytes for good to every key that is soon written again after a delete, in clusters with no edge too.
A value that an edge wrote needs its label on the tombstone as well, and D57 bounds a tombstone's size.

**To avoid it.** After a member has lost its disk, check the keys that its edges wrote while it was cut off.

**Test.** `TestAnEdgesWriteReplacesWhatAMemberHadDeletedBeforeItsLostEdit` is expected to fail.
