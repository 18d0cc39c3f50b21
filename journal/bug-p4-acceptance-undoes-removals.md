# P4: An accepted loss undid removals that were in no damaged block

2027-01-05. Open. The cases that were seen are fixed, and so are most others.

**How it showed.** A delete was on two disks, in sound tables. An older block over the same keys was lost, and the loss was accepted. The deleted value was then back at every member.

**The cause.** A member that had been behind caught up by way of the hole, and so removed nothing there. The join kept any version that any member had. A record shows a removal only by what it lacks, and a damaged member's word on that counted for nothing.
The tombstone, which names the value, had been trimmed as stable.

**The fix.** A member with a hole trims nothing, and keeps every removal in it. It surveys the tables above its damage for their removals, and for the clock beyond which it has lost nothing. The join applies all of that, from every member.
Applying the log again had the same fault, as was suspected: it put back a version that had come after its removal. It now keeps the log's removals, and puts back nothing that cannot have been lost.

`TestAnAcceptedLossUndoesNoRemovalThatWasInNoDamagedBlock`, `TestAnAcceptedLossUndoesNoRemovalThatADiskKnowsOf` and `TestApplyingTheLogAgainBringsBackNoVersionThatCameAfterItsRemoval` show it.

**What it costs.** While a hole lasts, each removal in it takes an entry on the disk, and the hole takes a clock in the manifest. Only format 2 sends the surveys with the remnants, so until the upgrade is finalized only the accepting member's counts.

**The survey's limits.** At first it read only the tables above the damage, passed over wide changes, listed at most 1,024 whole records, and came too late if a compaction had come first.
It did not read the tables under the damage at all. Now it reads every entry, wide or not, and takes for removed each dot that some table names and that their fold lacks. The whole records are listed in a table of the store's, with no bound.
Compactions wait for it. It also notes the clock of the flush before the damaged table: an older version that is missing was removed, since that table cannot have had the only copy.
That holds only for a *plain* table, into which no repair has put anything back, so the manifest says which those are. `TestAnAcceptedLossUndoesNoRemovalThatIsInAWideChange` and four more stories of `TestAnAcceptedLossUndoesNoRemovalThatADiskKnowsOf` show it,
and `TestCopiesThatArePiecedTogetherAreGoodAndNoSurveyCostsAVersion` that it costs no version. A compaction of damaged keys waits for about a round, and there is none at rest while there is a hole.

**What is open.** A compaction leaves nothing of a removal but the version's absence. That proves something only beside the clock before the damaged table, and there is none to go by in two cases:
the store forgets its clocks once they are stable, which they can be beside a member that has expired; and a table that was written while there was a hole is not plain. `TestAnAcceptedLossUndoesNoRemovalThatOnlyAnAbsenceShows` shows both.
A cure needs two clocks in each table, some 10 KB at 600 members, and a note of which keys a repair has written. To guess instead would drop values that have a good copy, which is worse.
A table also names a version only by its dot, so the survey passes over a dot that a resumed machine has used twice. `TestAnAcceptedLossUndoesNoRemovalOfADotThatWasUsedTwice` shows that.
