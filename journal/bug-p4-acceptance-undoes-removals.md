# P4: An accepted loss undid removals that were in no damaged block

2027-01-05. Open. The cases that were seen are fixed.

**How it showed.** A delete was on two disks, in sound tables. An older block over the same keys was lost, and the loss was accepted. The deleted value was then back at every member.

**The cause.** A member that had been behind caught up by way of the hole, and so removed nothing there. The join kept any version that any member had. A record shows a removal only by what it lacks, and a damaged member's word on that counted for nothing.
The tombstone, which names the value, had been trimmed as stable.

**The fix.** A member with a hole trims nothing, and keeps every removal in it. It surveys the tables above its damage for their removals, and for the clock beyond which it has lost nothing. The join applies all of that, from every member.
Applying the log again had the same fault, as was suspected: it put back a version that had come after its removal. It now keeps the log's removals, and puts back nothing that cannot have been lost.

`TestAnAcceptedLossUndoesNoRemovalThatWasInNoDamagedBlock`, `TestAnAcceptedLossUndoesNoRemovalThatADiskKnowsOf` and `TestApplyingTheLogAgainBringsBackNoVersionThatCameAfterItsRemoval` show it.

**What it costs.** While a hole lasts, each removal in it takes an entry on the disk, and the hole takes a clock in the manifest. Only format 2 sends the surveys with the remnants, so until the upgrade is finalized only the accepting member's counts.

**What is open.** A survey needs the tables above the damage to be still apart. It notes at most 1,024 whole records in a hole, since it is written with every flush, and it passes over a change of over 32 KiB, which has no bound.
A removal that is known only in those ways can still be undone, inside a listed range. At first one wide change also hid all the removals after it, which is fixed.
`TestAnAcceptedLossUndoesNoRemovalThatIsInAWideChange` shows what is left.
