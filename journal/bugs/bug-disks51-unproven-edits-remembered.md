# Disks51: A disk that lost only unproven edits counted as an old one

2027-01-06. Open. Release 2.0 called it [a limit](../two-copies-of-own-edits.md#what-cannot-be-cured-disks51). Found by the random schedules.

**How it showed.** In `TestSchedulesOfFalteringDisks` at seed 722042, a member was syncing though it had lost nothing that it had acknowledged or shown. It refused clients until it had heard from all the others.

**Cause.** It had started on a read-only disk, with received edits that only the system's memory held ([Disks13](bug-disks13-unproven-copy.md)). Its report vouched for none of them, but counted them.
A power cut took them, and a peer then said that it had reported more than it had (R16).

**Tried, and undone.** Peers remembered the count of the last report that had no unproven edits. An independent tester of that fix showed, on real processes, that an old disk then answered with an overwritten value: one unproven edit made a peer forget all that the report proved.
A needless wait is the lesser bug.

**Tried, and not kept.** Peers went by a count of the proven edits alone, which is what a second count in the report would give them. That lets an old disk answer too. An unproven edit may have been synced and shown, since a power cut can take
the note of that. To a peer, a disk that is then put back to before the edit looks just like one that never synced it, so any fix must first tell those two apart on the read-only disk itself.
The note of [pending entries](bug-disks52-sent-from-memory-alone.md) nearly does, but it can be out of date, which there costs only time, and here would cost a right answer.

**Test.** `TestADiskThatLosesOnlyAnUnprovenEditIsNotTakenForAnOldOne` is expected to fail. `TestADiskThatLosesAnUnprovenEditWhichItHasShownIsTakenForAnOldOne` passes, and fails with either attempt, each of which is a mutation.

**Seen again** on 2027-01-09, now and then at seed 5854. In four failed plays of four, the read-only start had a peer's edits up to 35, the last unproven, and the start after the power cut had them up to 33. The schedules' judge rightly forbids the wait, so that seed fails about 2 plays in 60.

**The likely cure** syncs the note of a sync before a received edit is shown, so that an unproven edit has never been shown. Peers could then go by a count of the proven edits. That is a second sync for such reads, and a second count in reports, which release 2.0 relays. It has not been built.
