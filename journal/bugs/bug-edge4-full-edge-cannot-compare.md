# Edge4: An edge that its outbox had filled could not compare

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** The members had every write, and the edge called them pending for ever.

**Cause.** Writes leave the outbox once their records are in the view, and a comparison would not begin on a full disk.

**Fix.** A pull may use half of the reserve. That is too little when the writes are of different keys. So if a pull lacks room, the edge releases what the next hello calls stable, and refuses records until it has compared. A first version checked each frame and not the whole commit, and filled the reserve.

**Test.** `TestAnEdgeThatItsOutboxHasFilledEmptiesItAndTakesWritesAgain`.

**Cost.** Reads get 503 during that comparison. It still needs room for the differing records twice over.
