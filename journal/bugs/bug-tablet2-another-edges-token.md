# Tablet2: With another edge's token, a tablet showed its old saves again

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** After `configure()` with the token of another edge, deleted and replaced values came back, and `flush()` never returned.

**Cause.** A pull had only the receipts of its token's edge. The install took every other stream's receipt for 0, so the kept operations were pending again, and their pushes got 403.

**Fix.** A pull shows the last token of each edge that the tablet has been, and then has those edges' receipts too. If that token has expired, or a store of 2.0 has none, `status()` says so and the tablet stays as it is until it is given one. Saves that are still unsent go with [their own token](bug-tablet4-dropped-prefix.md).

**Test.** `renamed` in `TestATabletTellsTheTruth`.

**Cost.** With a good token of its own, the holder of a revoked one can learn how far that edge's streams have come. It learns no key or value.

**Other ways.** The first fix sent the receipts of any stream that a pull listed, and `TestAResumeTellsNothingOfAnotherEdgesStreams` rightly failed. Leaving those streams' receipts alone would keep their operations for ever, and never send them again after a member's loss. Refusing the token until the outbox is empty can last as long as any member is down. Neither was built.
