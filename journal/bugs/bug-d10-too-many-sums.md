# D10: A small document of counters takes no more increments

2027-01-05. Fixed. [Headers](../headers-and-ranges.md) ended it on 2027-01-08. A document takes some 200,000 running sums. That, and the pause for a delete among more changing sums than a context can name, are [limits](../testing-the-records.md#known-issues). Found by an independent review of documents in release 1.0.

**How it showed.** At about 56,000 running sums a document of 22 kB answers 413 to an increment that begins another. The error said to write all its fields again, which was refused too. At 120,000, which concurrent depots can reach, it was read in part for ever.

**The cause.** Each run of each depot has a sum in each counter that it changes, and a set or a delete leaves an offset in its place. Any ended run may come back from a backup with a later sum, so an exact total needs every run's amount.

**What was done.** The error names a cure that works: a new document, and a delete of the old. That delete is never refused for its size. A read that is short of memory holds idle offsets in a third of the room, so a document of up to some 300,000 sums can be deleted in pieces.

The growth remains. Folding bounded it, and [gave wrong totals](../undo-folding.md). Dropping the offset of an ended run would count its whole sum again if its backup came back. Packing offsets in every read would put the limit off a few times, but a run could no longer go on from its offset, so each stocktake would add a sum.

**A second attempt** looked for a way without folds, and found none.

- *No limit on increments.* That passes the test, and only moves the wall. Each increment merges the whole record, which took 40 ms at 20,000 sums, 150 ms at 56,000 and 290 ms at 120,000. Near 130,000 reads become partial, so the count is no longer whole. The limit is half of that to leave room for other depots' sums.
- *A bounded record* cannot be exact while a sum is only a total. If a run had added a, and its backup brings a later sum s, the count must change by s − a. That may be asked of any run, so the record must hold every run's a.
- *A sum that lists its last steps* would let the late sum supply a, so that a retired origin could be folded exactly. But an origin is retired at whichever edit had left its disk, so each sum would have to list all its steps that are not stable: without bound while one depot is away. Sets with older contexts and accepted losses would still need a.

| running sums in one document | what happens | one counter of 600 depots that restart monthly | weekly |
| --- | --- | --- | --- |
| about 37,000 in one patch | that set is refused; a delete is not | 5 years | 14 months |
| about 56,000, ever | no run can begin another sum | 8 years | 22 months |

A context has room for the amounts of 10,000 to 12,000 sums, [the likeliest to go on](bug-counters2-busy-document-never-set.md). If one of the others goes on between a read and a set or a delete, the amount that was read is gone from the record, and the write gets 428.
So it does again and again where that many are changing all the time, or where a busy depot's clock makes its sums seem old. The error says to pause the other writers. The member could keep what each such read saw, but then reads would hold memory after they end.

**The tests.** `TestASmallDocumentTakesIncrementsHoweverManyRunsHaveChangedIt` and `TestADocumentIsDeletedThoughMoreSumsChangeThanAContextHasRoomFor` are expected to fail. `TestTheCureForADocumentOfTooManySumsWorks` and `TestADocumentThatManyDepotsOverfilledWithCountersIsDeletedInPieces` pass.

**The cost.** None.
