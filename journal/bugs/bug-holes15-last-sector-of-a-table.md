# Holes15: a bad sector at a table's end gave up every block that its partition awaited

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the fix of [Disks4](bug-disks4-sector-that-recovers-too-late.md), on real processes. A table's last sector was unreadable for three seconds, and no peer had a copy.
15 of 100 keys stayed refused, and accepting the loss made them 404.

**The cause.** That sector holds the summary, and the end of the last block. A table without its summary must be written again before a start loses all of it. It was written by itself only if it had lost nothing else,
and otherwise the whole partition was compacted, without the blocks that it awaited.

**The fix.** What can be read of the table is written again by itself. Its lost blocks keep their place, as [parts](bug-holes14-repair-of-part-of-a-block.md) of the old table. A manifest names such a part only while a hole awaits it, so a checkpoint does not need the old table.
`TestATableWhoseLastSectorFailsCostsOneBlockAndOnlyUntilThatRecovers` and `TestABlockThatFailsWhileItsTableIsRenewedKeepsItsPlace` show it.

To leave the table alone would be simpler. But if the sector never recovered, the next start would lose the table in place of one block, and no checkpoint could be made until then.

**What it costs.** The partition gives back no space while the block is awaited, as with any other bad sector. No format changes.
