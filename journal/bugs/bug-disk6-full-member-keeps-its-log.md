# Disk6: A full member never trimmed its stable log

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** One value of 200 kB was replaced until the log had filled the disk. Every member had every edit, but the member refused writes until it was restarted.

**Cause.** The log drops only what the store has flushed, and `Collector.Reclaim` asked for no flush while the volume was full.

**Fix.** A full disk now asks for that flush at once, and for a compaction if anything has changed. See [one reserve](../one-reserve.md).

**Test.** `TestAMemberThatItsOwnGarbageHasFilledWritesAgain`, and `TestALogNeverTakesTheRoomOfTheFlushThatWouldFreeIt`.

**Cost.** A small disk is full earlier, by up to its unflushed bytes, until the flush has ended.
