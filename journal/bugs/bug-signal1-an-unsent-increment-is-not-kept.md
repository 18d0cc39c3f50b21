# Signal1: An increment that was not sent again was not kept either

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A batch drew four pads and wrote under a second prefix, and a later write drew one. The edge lost that prefix, and every member was restored. The count lacked the four, and so did the export (D64, D26). So it was if the first spare had been dropped for its age or for room.

**Cause.** A running sum is named by its last increment, and was left out of the orphans if that one would be sent again.

**Fix.** The edge exports the sum as it was before the increments that it sends again.

**Test.** `TestAnIncrementThatAnEdgeDoesNotSendAgainIsExportedAndNotCounted`.

**Cost.** After a restore, one more read for each increment that is sent again.
