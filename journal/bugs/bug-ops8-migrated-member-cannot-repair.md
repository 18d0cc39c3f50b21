# Ops8: One unsent edit stopped every repair at an upgraded member

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** An upgraded member with one unsent edit could not repair a block of old records. Its sound peers then refused that range too.

**Cause.** The edit was in no log, and the blocks' ages say nothing of an origin of release 1.x, so every range might have held it.

**Fix.** As for [Ops6](bug-ops6-migrated-edit-has-one-copy.md).

**Test.** `TestAMigratedMemberRepairsItsUnsentEditsFromItsOldFolder`.

**Cost.** As for Ops6.

**What else was tried or weighed.** Letting the ages speak for old origins would cure only this case, and is unsound where release 1.x left no trace of an edit.

**What is left.** [Ops6b](bug-ops6b-restored-old-backup-cannot-repair.md) is open.
