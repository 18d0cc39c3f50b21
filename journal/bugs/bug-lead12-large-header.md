# Lead12: One deleted document stopped the repair of damage

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of damage and repair.

**How it showed.** One bad bit in [Core4](bug-core4-large-header.md)'s record was never repaired, and nor was another key's.

**Cause.** A repair's frames had the same limit.

**Fix.** As for Core4. See [large headers](../large-headers.md).

**Test.** `TestARecordWhoseHeaderIsLargerThanAnyBatchIsCopiedAndRepaired`.

**Cost.** None.
