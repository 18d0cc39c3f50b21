# Disks51: A disk that lost only unproven edits counted as an old one

2027-01-06. Fixed. That needs format 2. Found by the random schedules.

**How it showed.** In `TestSchedulesOfFalteringDisks` at seed 722042, a member was syncing though it had lost nothing that it had acknowledged or shown. It refused clients until it had heard from all the others.

**Cause.** It had started on a read-only disk, with received edits that only the system's memory held ([Disks13](bug-disks13-unproven-copy.md)). Its report vouched for none of them, but counted them.
A power cut took them, and a peer then said that it had reported more than it had (R16).

**Fix.** Peers remember the count of the last report that had no unproven edits. A report of format 1 cannot say which those are, so there the member still syncs, which errs on the safe side.

**Test.** `TestADiskThatLosesOnlyAnUnprovenEditIsNotTakenForAnOldOne`. The seed passed 60 plays of 60.

**Cost.** A peer that has missed a member's last proven report remembers an earlier count.
