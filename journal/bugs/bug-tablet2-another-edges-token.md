# Tablet2: With another edge's token, a tablet showed its old saves again

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** After `configure()` with the token of another edge, deleted and replaced values came back, and `flush()` never returned.

**Cause.** A pull had only the receipts of its token's edge. The install took every other stream's receipt for 0, so the kept operations were pending again, and their pushes got 403.

**Fix.** A pull also has the receipts of the streams that it lists. Those that are still unsent go with [their own token](bug-tablet4-dropped-prefix.md).

**Test.** `renamed` in `TestATabletTellsTheTruth`.

**Cost.** An edge that knows another's stream can learn how many of its operations are made. It learns no key or value.

**Other ways.** Leaving those streams' receipts alone would keep their operations for ever, and never send them again after a member's loss. Refusing the token until the outbox is empty can last as long as any member is down. Neither was built.
