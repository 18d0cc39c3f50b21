# Promise4: A document that crossed the limit of entries was missed or repeated

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the promises.

**How it showed.** After a restart between two pages, a query with `$contains` on two fields missed a document whose lists had shrunk below 4,096 combinations, and repeated one whose lists had grown.

**Cause.** A query that gives each field one value went on without its lease, since no edit was thought to move a match. An edit can move it to or from the entry that stands for any value.

**Fix.** An index keeps a second digest, of those entries alone, and such a query goes on only if that is unchanged. Dropping the exemption would have removed a mechanism, but every lookup by equality would then have lost its place at a restart.

**Test.** `TestAQueryDoesNotGoOnAfterARestartIfADocumentHasCrossedTheLimitOfEntries`.

**Cost.** The layout of indexes rises to 2, so each member builds its indexes again after the upgrade. That also clears the rows that 2.0 made from documents which it wrongly read in part.
