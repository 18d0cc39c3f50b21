# Edge10: One bad byte in an edge's log ended its sessions

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** Every record came back, but sessions got 409 and contexts 428.

**Cause.** Pulled changes and the clock were logged once, so the view went back to its last flush.

**Fix.** Every batch is logged twice. The edge no longer even needs a link after such damage.

**Test.** `TestAnEdgeWithOneDamagedCopyOfItsOutboxOrItsLogGoesOnOffline`.

**Cost.** That of [two copies of the outbox](../two-copies-of-the-outbox.md).
