# Holes14: a repair of some of a block's keys gave up the only good copy of the rest

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the fix of [Disks4](bug-disks4-sector-that-recovers-too-late.md), on real processes. One member had a sector that was unreadable for three seconds. Its peer had a flipped bit among some of the same keys,
and repaired the others at once. The sector recovered, but 17 keys stayed refused at both, and accepting the loss made those acknowledged writes 404.

**The cause.** A repair writes only the keys that it can see, so a block that came back under it would bring back those that it had left out. The tree therefore gave up the whole block at the first repair of any of its keys.

**The fix.** A block, or a table that a start could not open, comes back for just the keys whose holes still await it. The rest is cut out of its virtual table: in every manifest, and in memory when it is read again.
A manifest could always name several parts of a table. `TestTheKeysThatAMendLeavesComeBackWithTheirBlockOrTable` shows it, and `TestSectorsThatFailAndRecoverAmongMendsAndStartsLoseNothing` tries it at random. The model of rotting depots now repairs single keys too.

Two faults in a start were found by its developer meanwhile, by reading, and the first test shows both.

- A start tried to open a table once for each of its parts. If only a later try worked, the hole then ended over a part that was still empty, and keys had wrong values. That needed a table in two partitions before. It now tries once.
- A table that some hole awaited left no new hole. With this fix that would have passed over keys that were repaired while the table was open. It now leaves one wherever none awaits it.

**What it costs.** A longer manifest until the table is compacted, and a pass over a damaged table's index for each manifest. No format changes. The parts count towards the 168 tables past which a partition is compacted, whatever it awaits.
A crash before a repair is flushed may leave its keys a hole that awaits nothing, as it did before: the peer repairs them again.
