# P4: An accepted loss undid removals that were in no damaged block

2027-01-05. Fixed, by [copies and the log](../copies-and-the-log.md): nothing that is left in a hole is served again. The rest of this entry is from before that. It is fixed but for a damaged table that cannot be dated. Found by the promise check of release 1.0.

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
That holds only where no repair has put anything back. `TestAnAcceptedLossUndoesNoRemovalThatIsInAWideChange` and four more stories of `TestAnAcceptedLossUndoesNoRemovalThatADiskKnowsOf` show it,
and `TestCopiesThatArePiecedTogetherAreGoodAndNoSurveyCostsAVersion` that it costs no version. A compaction of damaged keys waits for about a round, and there is none at rest while there is a hole.

**Removals that only an absence shows.** A compaction leaves nothing of a removal but the version's absence. That proves something only beside the clock before the damaged table. Three more causes were cured:

| cause | now | test |
| --- | --- | --- |
| the store forgot its clocks once they were stable or retired, which they can be beside a member that has expired | the manifest has a *timeline*: the clock before and after each table of records, with the retired origins, for as long as the table lasts | `TestAnAcceptedLossUndoesNoRemovalThatOnlyAnAbsenceShows`, `TestAnAcceptedLossUndoesNoStableRemovalThatOnlyOneMemberHasLost` |
| a table that was written beside any hole, or by a rename, was not believed at all | each table notes the ranges that a repair has written in it, and is believed elsewhere | the first of those, and `TestAnAcceptedLossUndoesNoRemovalUnderARenamesTableAndKeepsWhatThatRenamed` |
| a table names a version only by its dot, so the survey passed over a dot that a resumed machine had used twice | the timeline says on which side of a rename a table lies. A rename renames the kept removals and the holes' clocks, and a removal with no mark means only the dot that it names | `TestAnAcceptedLossUndoesNoRemovalOfADotThatWasUsedTwice`, `TestARemovalThatASurveyKeepsTakesOnlyItsOwnBranchsVersion` |

The timeline is written with each manifest. It takes about 4 bytes for each origin that wrote between two tables, and some 14 for each origin retired since the oldest table. With 600 busy members and a hundred flushes in the tree that is 246 KB, and took 28 ms to read and write again, on a loaded core, at each flush. Release 1.0 passes over it.
More copies can now be [pieced together](bug-holes4-late-good-copy.md), with no loss declared.

**What is open.** Release 1.0 keeps no timeline, and drops this one. A rebuilding of the retired origins ends it too, since it no longer says which of those had come. A table from before either cannot be dated until it is compacted,
and nothing on the disk says whether a version that is missing under it was removed or lost. To guess would drop values that have a good copy, which is worse. `TestAnAcceptedLossUndoesNoRemovalUnderATableThatCannotBeDated` shows both.
