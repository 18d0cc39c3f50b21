# Disks49: a folder of an unreleased build was misread

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the fixes of [Disks46](bug-disks46-forgotten-edits-delivered-again.md) and [Disks47](bug-disks47-partial-table-passes-for-whole.md), who upgraded folders of commit `30e387d`.
A rebuilt table of retired origins passed for whole, and a peer that was behind kept deleted records. And a sound `standing.json` was taken for damage. Folders of release 1.0 have neither.

**Cause.** The mark of a partial table had moved from a key of the store to the manifest, and the key was no longer read. `logs_put_back` had changed from a list to a clock under the same name.

**Fix.** A store that has the old key is refused, with an error that says what to do. The key does not say which pages were lost. The clock has a new name, and the edit recovery works it out again.

**Test.** `TestATableThatAnUnreleasedBuildLeftPartialIsRefused` and `TestAnUnreleasedBuildsListOfLogsIsNotTakenForDamage`.

**Cost.** One more read when a store is opened. Such a member must finish its resync among members of its own build, or begin with an empty disk.
