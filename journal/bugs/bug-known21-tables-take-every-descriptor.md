# Known21: With 1,024 open files, saves hang

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the stated limits.

**How it showed.** At about 220 MB the store's tables held every descriptor, and no batch was answered again.

**Cause.** The tree keeps every table open, and the compaction that would close some needs a descriptor too.

**Fix.** A tree compacts once its L0 tables are an eighth of the limit, and writes stall at half as many again. That holds for a member's store, an edge's and each index. Closing idle tables was rejected: a reader goes on using a table after it has been removed, so it could not be opened again.

**Test.** `TestATreeStallsAndCompactsBeforeItsTablesPassTheirShareOfOpenFiles`, and this bug's scene, which now writes all its 400 MB and ends with 279 tables.

**Cost.** Under a limit of about 15,000, a large store compacts more often. Its base needs up to some 300 files whatever the limit, so less than 1,024 is not enough.
