# Desk1: Go's UpdateDoc removed the wrong element of a set

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the clients.

**How it showed.** With a type that writes its array sorted, removing AX-1 from `[BP-7, AX-1, HS-3]` stored `[AX-1, HS-3]` (G55).

**Cause.** The stored elements were paired with the type's by their places.

**Fix.** Each is passed through the type alone, and paired with what that gives. Only those that cannot be told so are paired by place.

**Tests.** `TestUpdateDocRemovesTheRightElementOfAnArrayThatItsTypeReorders` and `TestUpdateDocKeepsTheUnseenFieldsOfReorderedElements`.

**Cost.** One more small decoding for each element of a changed array that the type spells otherwise.
