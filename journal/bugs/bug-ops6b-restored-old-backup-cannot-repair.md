# Ops6b: A member that is restored from a backup of 1.x spreads its damage

2027-01-09. Fixed. Found by the model that fixed [Ops6](bug-ops6-migrated-edit-has-one-copy.md), as a case that its fix leaves.

**How it showed.** In a test. The backup had unsent edits, and the restored store was damaged before the member linked. A peer whose disk was sound then refused those keys too, with `no_good_copy` (D35).

**Cause.** Those edits are in no log, and a restore leaves no `before-2.0` from which to convert them again. The hole goes to the peers with the member's state delta.

**Fix.** A restore keeps the old store as `before-2.0`. A backup of release 2 had the same fault, so its store is copied to `restored/` if it has unstable edits. Repairs read that, and it goes by itself once those are stable.

**Test.** `TestARestoredMemberRepairsTheUnsentEditsOfItsBackup`.

**Cost.** Room for a second store meanwhile. A full disk does without `restored/`, and the backup is then the second copy.

**Still open.** [Ops6c](bug-ops6c-full-restore-keeps-one-copy.md).
