# App5b: An interrupted import leaves an empty document

2027-01-09. Fixed. Found by the model that fixed [App5](bug-app5-a-rejected-record-left-empty.md), as a case that its fix leaves.

**How it showed.** In a test. An import of two lines for one key was interrupted between its batches. The key then read `{}`, which no line had (D1, W29).

**Cause.** Import first writes `{}`, to get a context that has seen nothing. By the code, a refusal of the next batch for size or siblings leaves it too.

**Fix.** A new document that has several lines now always begins with one of them, as it already did under a schema. The empty patch is conditional on the document's being there, so it cannot bring back one that a crew has just deleted.

**What failed.** A patch that only removes an absent field makes a document too. The context of the missing document may be empty, and a conditional patch with an empty context replaces what it matched.

**Test.** `TestAnInterruptedImportLeavesNoEmptyDocument`.

**Cost.** None.
