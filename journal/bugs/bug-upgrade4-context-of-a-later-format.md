# Upgrade4: A context put hashes into a folder that release 1.0 could still open

2027-01-06. Fixed.

Found by an independent tester of the operator's tools.

**How it showed.** In a finalized cluster, a cut-off member restored a backup from before the upgrade, and took a write with a context from another depot. Its status said that the upgrade could still be undone.
Release 1.0 then took the log for damaged and set it aside, and with the override it answered without acknowledged writes.

**Cause.** A member learned of the format in use only from its peers. But an edit repeats the marks in its context, and those were hashes.

**Fix.** Only a member can sign a context, so one with a hash proves that format 2 is in use. The member marks its folder, and closes its links of format 1, before it makes the write (R25). If the marker cannot be written, the write is refused.

**Test.** `TestAContextOfTheNewFormatMarksTheFolderBeforeItsWrite`.

**Cost.** Such a member can no longer go back to release 1.0, which the rest of its cluster would have refused anyway.
