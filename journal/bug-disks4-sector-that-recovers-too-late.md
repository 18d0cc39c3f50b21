# Disks4: a sector that recovers too late is not taken back

2027-01-05. Open. It is fixed but for a rename, a state delta that no peer can repeat, and a second damaged table.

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

**What it costs.** While a block is awaited, its partition gives back no space from the tables under it.

**What is left.** A state delta removes only the versions that it finds, so it leaves a hole over what it could not read, which needs a peer that has its edits. If none has, the block is among the remnants again, and the acceptance keeps it.
A cure would keep all that the delta sent of those keys. A rename cannot rename what it cannot read, so it [gives the block up](bug-disks6-block-that-comes-back-after-a-rename.md), which is then only in the file that is kept.
To wait for the sector would stop the member. `TestASectorThatRecoversAfterAStateDeltaWhoseSenderIsGoneEndsItsHole` and `TestASectorThatRecoversAfterARenameEndsItsHole` are expected to fail.

A table in the same partition whose own end is damaged must be rewritten before a restart loses all of it, and the block then goes. A cure would rewrite that one table in its place, but a compaction always takes all the newer ones too.
That has not been tried. `TestABlockKeepsItsPlaceThoughAnotherTableCouldNotBeOpenedAgain` is expected to fail.
