# Disks4: a sector that recovers too late is not taken back

2027-01-05. Open.

**How it shows.** One sector stays unreadable while the rest of the disk works, and later recovers. Its hole does not end by itself if by then its table has been compacted, a branch has been renamed, a state delta has been installed on it,
or the log has been replayed into it, which a member does after 60 rounds in which no peer has a good copy. A peer repairs it as usual. Where no peer can, the loss must be accepted.
After a replay or a state delta the block is among the remnants again, so the acceptance keeps most of it. After a compaction or a rename it is only in the file that is kept.

**Cause.** A table's place among the others says which of its changes are the later. Once it has left the tree, or its keys have been rewritten, that place is gone.

**What was fixed.** A table whose end could not be read at a start left the tree at once, with all its keys. It now keeps its place, in memory and in the manifest, for as long as a hole awaits it, and is opened again each round.
`TestATableWhoseEndCouldNotBeReadAtAStartComesBack` and `TestTablesThatCanBeOpenedAgainTakeTheirOldPlaces` show that.

**What is left.** A replay writes a record whole, from the remnants, which hides what the block has of that key. It could write changes, but would then put back a version that a state delta has removed, unless every hole had a survey. That was not built.
A compaction cannot be put off for ever, since the store would stall.

**Test.** `TestASectorThatRecoversLateEndsItsHole`, which is expected to fail.
