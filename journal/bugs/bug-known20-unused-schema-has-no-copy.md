# Known20: One flipped bit turned off a schema that had not been used

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of known issues.

**How it showed.** A member that restarted, cut off, with the schema's record damaged took a patch that the schema forbids.

**Cause.** `schemas.json` was written only when a call needed the schemas. A damaged copy was taken for one of no schemas, and a failed save was not tried again.

**Fix.** The copy is brought up to date after a local change, before each flush, and in each round. If both it and the records are damaged, patches get 503 `damaged`.

**Test.** `TestASchemaThatNoCallHasUsedIsCopiedBeforeItIsFlushed`.

**Cost.** A flush may wait for one small file. A schema that comes in a state delta is copied up to a round later, so a crash in that round, with damage to that record before the next start, would still miss it.
