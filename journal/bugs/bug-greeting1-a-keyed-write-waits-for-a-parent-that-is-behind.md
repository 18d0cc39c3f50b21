# Greeting1: A starting edge holds a keyed write for 30 seconds if its parent is behind it

2027-01-10. Open. Found by a model that started an edge at a straggler, during a recorded upgrade. Release 3.0 has the same code.

**How it shows.** For 30 seconds after the start, a write that may be a retry waits, and its client may time out (B16). Nothing is lost.

**Cause.** Such a write waits for the parent's first receipts, for as long as that parent is answering, since those may show that the disk is old. A parent that lacks some of the edge's clock sends none until it has caught up, or has refused the pull.

**Not tried.** Asking that parent for its receipts by its policy, as the edge asks the others, and ending the wait if it has stalled. A parent that is about to catch up may then be passed over, with the receipts that would have stopped a retry from counting twice.

**To avoid it.** Start the edge with a parent that is up to date, or wait.

**Test.** `TestAnEdgeThatStartsAtAParentThatIsBehindItTakesAKeyedWriteAtOnce` is expected to fail.
