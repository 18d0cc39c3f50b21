# Holes24: A compaction that could not fit kept a member damaged and full

2027-01-09. Fixed. Found by running `TestUnsentEditsStayInTheLogThoughTheDiskFills` with other IDs for its members.

**How it showed.** A cut-off member's disk filled, and a block of its store went bad. Its edits left once it had a link, and its log gave back 590 KB. But it never repaired the hole, trimmed, or took a write again. Nothing was lost.

**Cause.** Damage makes a partition due for compaction, which needs room for a second copy of it: here about 600 KB. The compaction took what the log gave back, and then waited for the rest with its tables half written.
While any write waits for space, the disk counts as full and no repair begins. While there is a hole, the log is not trimmed. The members' IDs only shift their compactions, and so the tables that the damage finds.

**Fix.** The two kinds of compaction that nothing waits for no longer wait for room for their tables.

- One for damage begins only if the disk has room for the whole partition. It looks again each second.
- One at rest is given up when the room runs out, and its tables are removed. It is not judged beforehand, since after many deletes it needs far less room than the partition takes.

| with 40 pairs of IDs | never repaired | repaired, and refused writes |
| --- | --- | --- |
| before | 18 | not counted |
| the first change alone | 0 | 15 |
| both | 0 | 0 |

**Test.** `TestAMemberRepairsAndTakesWritesThoughItsDiskHasNoRoomForACompaction`.

**What is left.** A compaction that flushes have made due still waits, since writers would stall without it. So does one for damage whose room goes after it has begun, or is hidden by a quota.
The member then says `disk_full`, and repairs nothing until it is given room.
