# Core4: One deleted document stopped every refill

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of records and contexts.

**How it showed.** Eighteen patches on two sides of a cut left a deleted document with a header of 35 MB. A member with a new disk then stayed `syncing` for good.

**Cause.** A state delta's frames had the limit of a batch, 32 MiB. A header travels whole, and concurrent edits add up without that limit. An edge's comparison had the same fault at 64 MiB.

**Fix.** A frame of records may be as large as any header that a member could hold. An edge is sent a header in pieces. See [large headers](../large-headers.md).

**Test.** `TestARecordWhoseHeaderIsLargerThanAnyBatchIsCopiedAndRepaired`, and `TestThePiecesOfAHeaderAreSmallAndMergeToTheWhole`.

**Cost.** A transfer that is cut inside such a header sends it again from its start.
