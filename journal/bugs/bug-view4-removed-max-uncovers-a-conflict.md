# View4: A removed $max uncovered a conflict that a resynced member did not list

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of queries, feeds and watches.

**How it showed.** A reading of 1000 was taken back, which left 3 and 4. The member that resynced counted no conflict, fifty rounds later.

**Cause.** The sweep assumed that only a new version or increment makes a conflict. The removal's tombstone had been trimmed.

**Fix.** That of [Promise2](bug-promise2-sweep-passes-over-a-conflict.md).

**Test.** `TestTheListAgreesWithReadsHoweverARemovalArrives`.

**Cost.** As there.
