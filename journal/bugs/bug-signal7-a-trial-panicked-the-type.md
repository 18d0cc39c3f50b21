# Signal7: Go's UpdateDoc panicked on a sound tuple

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Desk1](bug-desk1-reordered-array.md), which had caused it.

**How it showed.** A type read `[53.90, -1.10]` by index, and an update of it panicked (G55).

**Cause.** That fix passes each element through the type alone, which the type had no reason to expect.

**Fix.** A panic in such a trial counts as a refusal. The elements are then paired by place, which is [checked](bug-signal5-updatedoc-and-a-type-that-validates.md). A panic on the stored document still reaches the caller.

**Test.** `TestUpdateDocMakesEachPairOfChangesOrRefusesForEveryKindOfType` applies each patch, and compares what the type then reads.

**Cost.** None.
