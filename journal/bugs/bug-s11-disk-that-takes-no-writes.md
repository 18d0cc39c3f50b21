# S11, R4: acknowledged writes never leave a disk that takes no more

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** Once a write to the log had failed, or waited for room, a member opened no link and ended no round. It counted no unsent edits, and each call that it made leaked a socket. On a read-only file system it could not be restarted.

**Cause.** Links and rounds waited for the head of the log to be synced, which it never could be. A state delta needed a snapshot, and a start needed new files.

**Fix.** Links, rounds and the status wait a bounded time, and then take the clock as of the last sync. Nothing that holds the write lock waits for room in the log. A failed member's state delta is its store as last flushed.
A start on a read-only folder opens the replica as a failed one, which sends. See [the protocol](../two-copies-of-own-edits.md#a-disk-that-takes-no-writes).

**Tests.** `TestAcknowledgedWritesLeaveADiskThatTakesNoMore`, `TestTheLogOfAHaltedMemberIsTriedBeforeItsStateDelta`, `TestSchedulesOfFalteringDisks`.

**Cost.** After a start on a read-only disk a member answers nothing about keys, since that disk could not have recorded that it is old. Before, it did not start.
