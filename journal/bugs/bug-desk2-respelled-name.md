# Desk2: Go's UpdateDoc missed a name that its type respells

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the clients.

**How it showed.** With a `map[int]T` over the stored name `09`, a delete removed nothing, and a change wrote `9` beside it (G55).

**Cause.** Only a difference of case was known to make two names one.

**Fix.** Each stored name that the type does not show is passed through it alone. A change to a name that comes of that is refused with `ErrUnseenField`, as for case.

**Test.** `TestUpdateDocRefusesToChangeANameThatItsTypeRespells`.

**Cost.** One more small decoding for each undeclared field of a changed object.
