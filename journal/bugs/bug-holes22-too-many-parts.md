# Holes22: A table that is repaired in very many places is given up, though the disk can read it again

2027-01-06. Fixed, by [copies and the log](../copies-and-the-log.md): a table that is set aside is in no partition. Suspected on reading the fixes of [Holes14](bug-holes14-repair-of-part-of-a-block.md) and [Holes17](bug-holes17-table-in-parts-at-release-1-0.md), and reproduced by a developer in a test of the tree.

**How it shows.** A start cannot read the end of a table, and peers repair 168 separate stretches of its keys. After another start the sector recovers, and the other keys stay refused. No answer is wrong, but if no peer has them their loss must be accepted.

**Cause.** A manifest cuts the repaired keys out of a damaged table, and each part that is left counts as a table. A partition with over 168 is compacted whatever it awaits, since writes stall at 224.
New flushes alone did not bring that about: over one lost block, 400 of them left at most 112 tables, since those above it are merged with each other.

**Why it is open.** Without the limit, a sector that never recovers would stall all writes. The parts of one table would have to count as one, in that limit, in the stall and in the pace of compactions. That was not tried.

**Tests.** `TestATableThatIsMendedInMorePlacesThanAPartitionHasTablesComesBackForTheRest` is expected to fail. `TestATableThatIsMendedInManyPlacesComesBackForTheRest` passes, with 112.
