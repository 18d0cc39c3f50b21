# App9: After an eviction, a repeated save was made twice

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and connectors.

**How it showed.** A keyed save drew four of ten pads and reached York. The tablet was evicted and filled again, the page repeated the save, and two pads were left.

**Cause.** Idempotency keys were only in the store.

**Fix.** [The members keep a digest of each key](../tablet-keys-at-members.md) for 30 days, and a new store reads those before its first fill.

**Test.** `recalled` in `TestATabletTellsTheTruth`. `TestMembersKeepATabletsKeysForThirtyDays`.

**Cost.** One reserved record at every member for each keyed save. Members must be upgraded before pages.

It left [App9b](bug-app9b-repeat-after-a-refill-across-a-cut.md).
