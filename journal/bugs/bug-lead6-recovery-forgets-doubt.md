# Lead6: An edge that had recovered its log remade writes in doubt

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of leads.

**How it showed.** After one bad bit and a give-up, a deleted value came back with no word from an operator.

**Cause.** An install saved the outbox's old clock only if the edge had a view. The new clock covers the give-up, so the home saw no doubt.

**Fix.** The clock now outlives the view, and is saved either way. If the clock itself may have gone back, it is saved only for a give-up.

**Test.** `TestAnEdgeThatHasLostItsViewKeepsItsWritesInDoubt`.

**Cost.** None.
