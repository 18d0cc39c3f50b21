# Crew16: Go's UpdateDoc dropped a zero over a conflict

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the clients.

**How it showed.** Two stocktakes had left a count in conflict. An update set its `Counter` to zero, or emptied a list whose type spells its zero as `[]`. It returned no error, and saved nothing (G55).

**Cause.** Such a field reads as zero, so nothing seemed to have changed. The check for that passed every counter, and every empty array or object.

**Fix.** A counter knows whether it is the one that was read, so replacing it in a conflict is refused. An empty array or object in a conflict is refused as a plain zero is.

**Test.** `TestUpdateDocDoesNotDropAZeroOverAConflict`.

**Cost.** A list of such a type stops every update while it is in conflict, unless it is a pointer or is tagged `omitempty`.
