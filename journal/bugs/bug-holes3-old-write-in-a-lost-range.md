# Holes3: An old disk's write in a lost range can leave replicas that differ

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** An accepted loss brought back a value whose overwrite was lost. A disk from before the loss, which still had that overwrite, then returned with an unsent write to the same key.
A member that got the write from a log kept the old value beside it. One that got it by a state delta removed the old value. They differed under equal clocks.

**The cause.** A state delta removes what its sender covers and lacks. An edit removes only what it names. The two agree unless a loss has changed records by no edit.

**The fix.** The asker cannot tell this removal from one that the write itself made, so it spreads both. Where its sender lacks the result of a loss, each record that loses a value gets a tombstone, under a new origin of the asker's.
That is part of the install, so no crash can part the two. It is in no log, so the others get it by a state delta, which removes the same value, and brings the write with it. All end with the better answer: the old value is gone.

| other options | why not |
| --- | --- |
| remove nothing there | a value that the write did replace would stay at the asker alone |
| pass on the hole | that is [P2](bug-p2-backup-after-a-loss.md) again |
| make a delete in the log | it could arrive before the write, and show the key as missing; and a crash could part it from the install |

`TestAnOldDisksWriteInALostRangeHasOneResultHoweverItTravels`, `TestAFullResyncFromADiskOfBeforeALossLeavesOneResult` and `TestMembersAgreeOnAnOldDisksWriteToAValueThatALossBroughtBack` show it.
The first now has its two members exchange their edits before it compares them, since their clocks are no longer equal until then.

**What it costs.** After such a transfer every other member takes one state delta, as it does for the edits of a restored backup. Only in format 2 does a sender that has heard of the loss say that it lacks the result.
