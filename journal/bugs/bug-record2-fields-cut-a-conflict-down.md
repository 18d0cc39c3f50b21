# Record2: A query's fields cut a conflict's object down

2027-01-09. Fixed. Found in this round by an independent tester of release 2.0, a model, which checked a record of requests against the promises.

**How it showed.** With `fields: ["/brakes/checked"]`, a conflict at `/brakes` showed `{}` under a crew's name. Nobody had written that.

**Cause.** The children of a conflicted node were pruned like any others.

**Fix.** A conflict above a wanted path is kept whole.

**Test.** `TestAConflictAboveAWantedFieldIsGivenWhole`.

**Cost.** None.
