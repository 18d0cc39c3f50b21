# Ops6b: A member that is restored from a backup of 1.x spreads its damage

2027-01-09. Open. Found by the model that fixed [Ops6](bug-ops6-migrated-edit-has-one-copy.md), as a case that its fix leaves.

**How it showed.** In a test. The backup had unsent edits, and the restored store was damaged before the member linked. A peer whose disk was sound then refused those keys too, with `no_good_copy` (D35).

**Cause.** Those edits are in no log, and a restore leaves no `before-2.0` from which to convert them again. The hole goes to the peers with the member's state delta.

**To avoid it.** Keep a backup of 1.x until the restored member has sent all its edits, since it is their only second copy.

**Test.** `TestAMemberThatIsRestoredFromAnOldBackupRepairsWhatItsPeersHave` is expected to fail.
