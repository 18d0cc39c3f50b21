# Lamp1: A store that was compacted during an absence was not compacted after it

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Pledge1's fix](bug-pledge1-a-quiet-store-keeps-its-garbage.md), which had caused it.

**How it showed.** Every record was deleted while a member was away. After its return the store stayed at 1.9 MB, where it used to fall to 0.5 MB (D42).

**Cause.** The early compaction forgot the changes that had called for it, though it could drop nothing that awaits stability.

**Fix.** They still count towards the compaction that comes once the edits are stable.

**Cost.** None beyond Pledge1's.

**Test.** `TestAQuietStoreDropsItsTombstonesOnceAnAbsentMemberIsBack`.
