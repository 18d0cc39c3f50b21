# Holes16: two sectors that fail for a moment make a member refuse every key, until a loss is accepted

2027-01-06. Fixed, with the table of pending removals, which has gone: see [copies and the log](../copies-and-the-log.md).

**How it shows.** Found by an independent tester of the fix of [Disks4](bug-disks4-sector-that-recovers-too-late.md), on real processes. One sector in each copy of the store's small tables was unreadable for two seconds, and no peer had a good copy of the records.
Every key stayed refused, across a restart. Accepting the loss brought them all back, but listed the whole key space as lost. No write was lost. A peer with good records repairs it by itself.

**The cause.** A member cannot go on without those tables, so it mends them at once from what is left, and that takes the place of both blocks. Pending removals may then be missing, so all the records become a hole, which awaits nothing.

**What was tried.** To put the mending off while both blocks are awaited, until something reads those keys. The tester's case then passed, since its member is idle. But a start reads them, and still failed, and so may a retry's lookup or a delivery.
If the sectors never recovered, an idle member would keep holes that nobody repairs, and its snapshots could not read those tables. So it would cure one scene, and was not kept.

**What would cure it,** and was not built. Leave only the pending removals unmended, as [a part of a block now can be](bug-holes14-repair-of-part-of-a-block.md), and read them leniently while the records are a hole. Once either block is back, carry out those that are due, and end that hole.
That is exact only if nothing but edits has changed the records meanwhile. So the replay of the log, state deltas, renames and repairs must each know that this hole awaits something in another table, and a mistake in any of them brings a removed value back unannounced.

**Test.** `TestSectorsThatRecoverInBothCopiesOfThePendingRemovalsEndTheHoleOverAllRecords`, which is expected to fail, both in a running member and at a start.
