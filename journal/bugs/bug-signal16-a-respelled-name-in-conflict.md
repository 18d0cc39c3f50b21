# Signal16: Go's UpdateDoc wrote beside a conflict whose name its type respells

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of Desk2.

**How it showed.** `Status` was in conflict, and a type that calls it `status` set it. The update succeeded, and the conflict stayed beside the new field (G55).

**Cause.** Respelled names were sought among the stored fields, which lack those in conflict.

**Fix.** Those are added first, and a change to one is refused with `ErrUnseenConflict`.

**Test.** `TestUpdateDocRefusesToWriteBesideAConflictThatItsTypeRespells`.

**Cost.** None.
