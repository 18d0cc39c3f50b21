# Lamp4: A restart forgets that a quiet store is worth compacting

2027-01-10. Open. Found by an independent tester, a model, that was trying to break [Lamp1's fix](bug-lamp1-no-compaction-after-an-absence.md). Release 2.0 has it too.

**How it shows.** Every record was deleted while a member was away, and another was restarted. Once all were level, its quiet store stayed at 6 MB, against 0.5 MB with no restart (D42). Later writes bring compactions, which give the room back.

**Cause.** The count of changes since the last compaction at rest is only in memory.

**Not chosen.** To compact after every start would rewrite a whole store at each upgrade. To store the count would change the manifest. Neither was built.

**Test.** `TestAQuietStoreDropsItsTombstonesThoughItsMemberHasRestarted` is expected to fail.
