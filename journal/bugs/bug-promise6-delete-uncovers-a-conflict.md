# Promise6: After a resync, a conflict that a delete had uncovered was not listed

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the promises.

**How it showed.** A `$max` of 9 hid a conflict of 5 and 7, and was taken back while a member was expired. That member listed no conflict afterwards.

**Cause.** The sweep assumed that only a new version or increment makes a conflict. The removal's tombstone had been trimmed.

**Fix.** That of [Promise2](bug-promise2-sweep-passes-over-a-conflict.md).

**Test.** `TestTheListAgreesWithReadsHoweverARemovalArrives`.

**Cost.** As there.
