# Rollout7: A salvage kept an index that its folder had deleted

2027-01-09. Fixed. Found by an independent tester, a model. Release 2.0 does the same.

**How it showed.** An index was deleted, and every member was restored from an older backup. The salvage of an old folder left the index, and said nothing (D36).

**Cause.** It visited only the declarations that some folder had, and the tombstone had been trimmed.

**Fix.** It also visits those that only the member has, as it does with records.

**Test.** `TestASalvageDeletesAnIndexWhoseTombstoneItsFolderHasTrimmed`.

**Cost.** A salvage reads the member's declarations too. It was not measured.
