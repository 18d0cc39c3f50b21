# Lead22: Edits of other keys starved a batch that asked for existence

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of conditional writes.

**How it showed.** A batch with `if_match` of `*` on 800 large documents was never made while other keys were being written.

**Cause.** As for [Stress1](bug-stress1-condition-and-other-keys.md).

**Fix.** The same.

**Test.** `TestAConditionOnALargeDocumentIsAskedAgainOnlyIfItMayHaveFailed`.

**Cost.** The same.
