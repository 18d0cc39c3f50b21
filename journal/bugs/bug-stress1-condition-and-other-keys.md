# Stress1: Edits of other keys starved a batch with tags

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of load.

**How it showed.** A batch with `if_match` on 300 untouched documents of 100 kB got 503 after 20 seconds, while other keys took 2,000 edits a second.

**Cause.** The engine knows edited keys only by shared slots. A narrow record in a touched slot was compared by its digest, but a wide one had none, so the batch began again.

**Fix.** Every record has a digest, of its header and its versions' dots and cuts.

**Test.** `TestAConditionOnALargeDocumentIsAskedAgainOnlyIfItMayHaveFailed`.

**Cost.** The write lock is held while the heads of the records in touched slots are read.
