# Ops6c: A restore on a full disk leaves unsent edits with one copy

2027-01-09. Open. Left by the model that fixed [Ops6b](bug-ops6b-restored-old-backup-cannot-repair.md).

**How it showed.** In a test. With no room for `restored/`, the restore went on without it, and said nothing. Damage could then spread as in Ops6b (D35).

**Cause.** The second copy is of the whole store. Keeping only the unstable records has not been tried.

**To avoid it.** Allow room for two stores, or keep the backup until no edit is unsent.

**Test.** `TestARestoreOnAFullDiskLeavesTwoCopiesOfUnsentEditsOrFails` is expected to fail.
