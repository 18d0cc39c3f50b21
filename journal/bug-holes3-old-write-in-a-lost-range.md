# Holes3: An old disk's write in a lost range can leave replicas that differ

2027-01-05. Open.

**How it shows.** An accepted loss brings back a value whose overwrite was lost. A disk from before the loss, which still has that overwrite, then returns with an unsent write to the same key.
A member that gets the write from a log keeps the old value beside it. One that gets it by a state delta removes the old value. They differ under equal clocks, until the key is next written with a context that has seen both.

**The cause.** A state delta removes what its sender covers and lacks. An edit removes only what it names. The two agree unless a loss has changed records by no edit.
It was always so for a sender that had not yet heard of the loss. Since [P2](bug-p2-backup-after-a-loss.md) it is also so for one that has heard, and has not yet copied the result.
A restored backup has no log, so its writes all travel in one way, and the members agree.

**Why it is open.** No cure has been built, and each that was weighed fails. The asker cannot tell this removal from that of a value which the write itself replaced, since ancestors name both. Removing nothing differs in the other direction.
Passing on the hole is P2 again, which needs only a backup, and makes every member refuse the range until a second acceptance. Trying the log first changes little, since a member's own edits already do.
A cure would spread such a removal as an edit, and there is no edit that only removes.

`TestAnOldDisksWriteInALostRangeHasOneResultHoweverItTravels` shows it, with replicas alone. `depot verify` finds it.
