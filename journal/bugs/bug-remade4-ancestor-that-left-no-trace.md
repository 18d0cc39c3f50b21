# Remade4: An edge can only estimate what a lost write had replaced

2027-01-08. Fixed. The cure is the last one below: [a version lists its ancestors](../ancestors.md).

This is what [Remade3](bug-remade3-ancestor-of-a-lost-write.md)'s masks left. An edge's pending write C replaces another edge's write B, which had replaced A, and the members have lost B.
Until B and C are made again, the first edge can be wrong about C's key or fields in three ways:

- It shows A if that was lost too, is of a third stream, and no write of that stream from A on was still in the view or named by the outbox. A then looks like a write that the edge never had.
- It shows A if C is written after the edge has heard of the loss, with a context from before. The old record has gone by then.
- It hides a value that is concurrent with C, if another lost edit had replaced that. Such a value had gone before the loss, just as A had.
  If it is a field of a patch whose other fields show, a client that reads the document and sets that field replaces it.

No member gives those answers.

| cure | what it lacks |
| --- | --- |
| Pulls carry every stream's unstable receipt | It cures only the first. Each comparison would read every receipt in the cluster |
| The edge keeps the names that it has seen go, and its contexts carry them | A comparison skips the versions that came and went meanwhile |
| Refuse old contexts, or reads of such a key | The edge would no longer work alone |
| Each version that an edge wrote keeps its ancestors' names until it is stable | This one is exact. It changes the members' records, and grows with every stream that writes the key while any member is away |

**Tests.** `internal/sim/edges/ancestors_test.go` has one for each way.
