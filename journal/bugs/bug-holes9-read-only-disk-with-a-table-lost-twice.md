# Holes9: A read-only disk did not start if both copies of a small table were damaged

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** In a test of [Holes6](bug-holes6-no-table-can-be-read.md). The start failed with "the keys from "zo" to "zo\x00" are damaged", and the member's unsent edits stayed on its disk.

**The cause.** A start mends the tables that are kept twice, unless the disk is read-only. It then reads whichever copy is sound, and here neither was.

**The fix.** Such a member mends its folder in memory, as it does for a damaged log, and sends its edits from there. `TestAWriteLeavesADiskThatTakesNoMoreThoughEachOfItsTablesHasABadSector` shows it. It costs nothing.
