# View10: A query missed a partial document

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of reads and queries.

**How it showed.** Concurrent patches took a document past 32 MiB. A query for a field in the part that a read leaves out answered 200 without it, while a count said 1.

**Cause.** Selectors and indexes' rows used what the merge had had room for.

**Fix.** For a partial document, each path that a query or an index names gets a merge of its own, of only the parts at, above and inside it. If even those do not fit, the row matches every query, and such a query gets 503 with the key.

**Test.** `TestAQueryFindsTheFieldsThatAPartialReadLeavesOutOrIsRefused`.

**Cost.** One more pass over such a record for each path. Queries of an overfull field are refused until somebody overwrites it.

**Fixed later.** [View10b](bug-view10b-conflict-of-a-partial-document.md) and [View10c](bug-view10c-counter-of-a-partial-document.md).
