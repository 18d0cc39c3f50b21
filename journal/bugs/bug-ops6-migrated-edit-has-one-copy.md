# Ops6: A migration left unsent edits with one copy

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** One flipped bit at an upgraded member made its two unsent writes, and 800 sound records between them, `no_good_copy` at every member.

**Cause.** A repair needs copies and the log to make up the clock. A migration begins an empty log, so nothing could supply those edits, and the hole spread with the member's state delta.

**Fix.** The repairer converts the damaged ranges from `before-2.0` again, and uses that as a copy. See [a second copy of unlogged edits](../unlogged-edits.md).

**Test.** `TestAMigratedMemberRepairsItsUnsentEditsFromItsOldFolder`.

**Cost.** A pass over the old store for each such copy.

**What it left.** [Ops6b](bug-ops6b-restored-old-backup-cannot-repair.md).
