# App6: The archive did not find a part whose entry was in conflict

2027-01-09. Fixed. Found by an independent tester, a model, while testing the clients and connectors in the round of fixes after release 2.0.

**How it showed.** `where` gave no wagon, though a query did.

**Cause.** It kept only `doc`, which leaves out conflicts.

**Fix.** It keeps the conflicts too, and looks in them. An older archive copies the wagons again at its next update.

**Test.** The script `changes.txtar`.

**Cost.** One more column.
