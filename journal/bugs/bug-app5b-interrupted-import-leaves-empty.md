# App5b: An interrupted import leaves an empty document

2027-01-09. Open. Found by the model that fixed [App5](bug-app5-a-rejected-record-left-empty.md), as a case that its fix leaves.

**How it showed.** In a test. An import of two lines for one key was interrupted between its batches. The key then read `{}`, which no line had (D1, W29).

**Cause.** Import first writes `{}`, to get a context that has seen nothing. By the code, a refusal of the next batch for size or siblings leaves it too.

**To avoid it.** Run an interrupted import again, without `--skip-existing`.

**Test.** `TestAnInterruptedImportLeavesNoEmptyDocument` is expected to fail.
