# Remade4: An edge cannot mask a lost ancestor that left no trace

2027-01-08. Open.

This is what [Remade3](bug-remade3-ancestor-of-a-lost-write.md)'s masks leave. An edge's pending write C replaces another edge's write B, which had replaced A, and the members have lost B.
The first edge still shows A beside C, until B is made again, in two cases:

- A was lost too, is of a third stream, and no write of that stream from A on was still in the view or named by the outbox. A then looks like a write that the edge never had. To hide all of those would tear their batches.
- C is written after the edge has heard of the loss, with a context from before. The old record has gone by then.

No member gives that answer, and no data is lost.

**A cure** must record what each version had replaced. Either a pull would carry every stream's receipt and a context would keep those, or each version would carry its ancestors' names. Both change the wire.

**Test.** `TestAnEdgeHidesAReplacedWriteOfAStreamThatHadLeftNoTraceInItsView` has the first case, and is expected to fail.
