# Edge4: An edge that its outbox had filled could not compare

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** The members had every write, and the edge called them pending for ever.

**Cause.** Writes leave the outbox once their records are in the view, and a comparison would not begin on a full disk.

**Fix.** A pull may use half of the reserve. That is too little when the writes are of different keys. For those, the edge at first released its writes before it had their records, which caused [Store4](bug-store4-full-edge-refuses-every-key.md) and was undone. A first version checked each frame and not the whole commit, and filled the reserve.

**Test.** `TestAnEdgeThatItsOutboxHasFilledEmptiesItAndTakesWritesAgain`.

**Cost.** It still needs room for the differing records twice over: see [Edge4b](bug-edge4b-full-edge-with-many-keys.md).
