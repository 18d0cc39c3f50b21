# A11, R6, P1: Depot-Copies counted disks that lacked the write

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** A write on one disk was answered with `Depot-Copies: 3`, once two members had been declared that never ran.

**Cause.** Every member that had not expired was taken to hold what was stable.

**Fix.** A member counts only by its own answer or report. A report leaves out what is stable, so it counts only if its total of edits is enough for its clock and the watermark together.

**Test.** `TestAStableWriteIsCountedOnlyOnTheDisksThatHaveIt`.

**Cost.** A member that is no neighbour may be counted one report later.
