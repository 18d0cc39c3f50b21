# Buffer1: An export of 2.0 that is imported just after a cut doubles a counter

2027-01-09. Open. Found by an independent tester, a model, that was trying to break the fix of [Lead5c](bug-lead5c-export-of-a-cut-off-depot.md).

**How it showed.** Seconds after a silent cut, the import exited with 0, and a count of 10 became 20 (D54, D26). Release 2.0 does the same.

**Cause.** Such a file names no increments, and that fix removed the confirmation which had cured Lead5b for any file. Lead5c itself also remains for these files.

**Why the fix is kept.** The confirmation missed other cuts (Last2), and kept some sound clusters from importing at all (Last6). It could return for these files alone, if an export said which version had made it.

**Test.** `TestAnOldExportThatIsImportedJustAfterACutDoublesNoCounter` is expected to fail.
