# Holes17: release 1.0 forgot the lost blocks of a table in parts, and deleted values came back

2027-01-06. Fixed. A regression of the fix of [Holes14](bug-holes14-repair-of-part-of-a-block.md), which had not been released.

**How it showed.** Found by an independent tester of that fix, on real processes. A member had unreadable blocks in two tables, one with some puts and one with their deletes. A peer repaired all but a few keys.
The member went back to 1.0, where one read of the older table's last sector failed and the next worked. It then served 5 of 10 deleted keys, also after the upgrade again.

**The cause.** A block that was partly repaired left its table in two parts in the manifest. One that was wholly repaired was not cut out, and only the manifest's list of lost blocks hid it.
Release 1.0 opens a table once for each part, and drops that list at a failure. So the second part showed its old entries under the repair.

**The fix.** Every manifest cuts the repaired keys of every lost block out of its table, so the list hides only keys that are still in a hole.
`TestAManifestNamesNoMendedKeysOfALostBlock` drops the list as 1.0 does, and shows it.

**Tried first.** Cutting out every lost block but for the keys that await it is shorter. It was dropped on reading `tablesOver`: after a start, a survey would not find the damaged table under a hole that awaits nothing.

**What it costs.** No format changes. Until the table is compacted, a manifest has one more part for each run of repaired blocks, and takes a second pass over a damaged table's index.
After a start those parts count towards the 168 tables past which a partition is compacted, whatever it awaits.
