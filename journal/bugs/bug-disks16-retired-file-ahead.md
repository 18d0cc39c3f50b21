# Disks16: the file of retired origins is of no use after a sweep that was not flushed

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A member swept some origins, and was stopped before its next flush, which on a quiet member may be long in coming. Two bad blocks then set its store aside, as before [Disks1](bug-disks1-retired-origins-lost-twice.md)'s fix, though `retired.json` was sound.

**Cause.** The file follows the table in memory, and a start undoes a sweep that was not flushed. The file then had too many entries for the table's sum. Disks1's test flushed first.

**Fix.** The file's entries that are still in the clock are left out. The sum must still vouch for the rest.

**Test.** `TestTheFileOfRetiredOriginsStandsInThoughAStartHasUndoneASweep`.

**Cost.** None.
