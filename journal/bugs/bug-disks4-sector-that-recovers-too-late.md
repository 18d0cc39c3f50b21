# Disks4: a sector that recovers too late is not taken back

2027-01-05. Fixed, by [copies and the log](../copies-and-the-log.md), which says what is left as a limit. The rest of this entry is from before that. It is fixed but for a rename of its own records, and two rarer cases. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it shows.** One sector stays unreadable while the rest of the disk works, and later recovers. Its hole did not end by itself if by then its table had been compacted, a branch had been renamed, a state delta had been installed on it,
or the log had been replayed into it, which a member does after 60 rounds in which no peer has a good copy. A peer repairs it as usual. Where no peer can, the loss must be accepted.

**Cause.** A table's place among the others says which of its changes are the later. Once it has left the tree, or its keys have been rewritten, that place is gone.

**What was fixed.**

| what took its place | now | test |
| --- | --- | --- |
| a start that could not read the table's end | the table keeps its place, in the manifest too, and is opened again each round | `TestATableWhoseEndCouldNotBeReadAtAStartComesBack`, `TestTablesThatCanBeOpenedAgainTakeTheirOldPlaces` |
| a replay of the log | in format 2 the edits are set aside in the store, and applied only if the loss is accepted. Applied at once, they could put back a version whose removal is in that block | `TestASectorThatRecoversLateEndsItsHole`, `TestAnAcceptedLossKeepsTheEditsThatTheLogHadOfAnUnreadableSector` |
| a compaction | only the tables above it are merged, however much is written, and nothing is compacted at rest | `TestABlockKeepsItsPlaceInBoundedSpaceHoweverMuchIsWrittenOverIt`, `TestASectorThatRecoversEndsItsHoleThoughItsMemberHasComeToRest` |
| a state delta with the hole in it | the copies are [pieced together](bug-holes4-late-good-copy.md) | `TestASectorThatRecoversAfterItsHoleHasSpreadEndsItEverywhere` |
| a state delta that could not tell what to remove, and that no peer can repeat | the dots that it was sent of those keys are kept in a list, which is installed with it. Once the block is back, its removals are carried out from that | `TestASectorThatRecoversAfterAStateDeltaWhoseSenderIsGoneEndsItsHole`, `TestAStateDeltaIsFinishedWhenTheBlockThatItCouldNotReadComesBack` |
| another table in the partition, whose end is damaged | that table alone is written again, in its place | `TestABlockKeepsItsPlaceThoughAnotherTableCouldNotBeOpenedAgain` |
| a repair of some of its keys, or the loss of its own table's end | see [Holes14](bug-holes14-repair-of-part-of-a-block.md) and [Holes15](bug-holes15-last-sector-of-a-table.md) | |
| any rename | the block is still awaited if it is from before the branch, and the rename changes none of its records | `TestASectorThatRecoversAfterARenameOfOtherRecordsEndsItsHole` |
| a rebuilding of the retired origins | the hole's survey says which origins the block can have, and the rebuilt table covers them | `TestASectorThatRecoversAfterTheRetiredOriginsWereRebuiltEndsItsHole` |

**What it costs.** While a block is awaited, its partition gives back no space from the tables under it. A state delta on a hole stores up to 16 MiB more, twice, until the hole ends. Release 1.0 passes over that list.

**What is left.** A rename cannot rename what it cannot read, so it [gives up](bug-disks6-block-that-comes-back-after-a-rename.md) a block that may have the branch's versions, which is then only in the file that is kept.
To wait for the sector would stop the member. To rename the block when it comes back was worked out, and not built: by then the other branch may have added the same dots to the same records, and the tables above the block
remove versions under both names, so each of them would have to be rewritten. A counter's corrections are also worked out from the whole record, and cannot be made twice. `TestASectorThatRecoversAfterARenameEndsItsHole` is expected to fail.

A rebuilding that is the first to meet the sector has no survey to go by, and can make none without the retired origins. `TestASectorThatFailsWhileTheRetiredOriginsAreRebuiltComesBack` shows that.

A state delta's list is given up past 16 MiB, as `TestASectorThatRecoversAfterAVeryLargeStateDeltaEndsItsHole` shows. So it is at a rename, whose old dots it has, and where its sender lacked the result of an accepted loss.
Its hole then needs a peer that has the delta's edits. If none has, the block is among the remnants again, and the acceptance keeps it.
