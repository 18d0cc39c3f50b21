# Disks32: a failed read had sound log files noted as missing

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A read failed for a moment in the start that set a log aside. The files that had not been read got stand-ins, so the member would name a loss that it had not had.

**Cause.** `NoteMissing` saved what it had found before it looked at the error. Likewise a stand-in that could not be read for a moment passed for one that says nothing.

**Fix.** Both return the error, and the next start tries again.

**Test.** `TestAFileThatCannotBeReadForAMomentIsNotNotedAsMissing`.

**Cost.** A start that meets such a read fails, and must be made again.
