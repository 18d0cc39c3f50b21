# Promise1: A damaged member ignored a schema that it had not yet used

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the promises.

**How it showed.** A member was stopped before any patch, and started with one bit of the schema flipped. A forbidden patch got 200.

**Cause.** As [Known20](bug-known20-unused-schema-has-no-copy.md).

**Fix.** The same.

**Test.** `TestASchemaThatNoCallHasUsedIsCopiedBeforeItIsFlushed`.

**Cost.** As there.
