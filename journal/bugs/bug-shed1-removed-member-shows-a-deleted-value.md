# Shed1: A member that was removed unawares showed a deleted value

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A cut-off member was removed by force, and went on serving. It took a context that had seen a trimmed delete, and showed the deleted value beside the new one (B5).

**Cause.** Contexts have [witnesses](bug-known3-trimmed-delete.md) only while a member is expired, and a removed one is not.

**Fix.** A context names the members that were removed by force, and those answer 428.

**Cost.** Two to five bytes in every context for each forced removal, for good. Witnesses would take 100.

**Test.** `TestADepotThatWasRemovedUnawaresRefusesAContextFromAfterTheRemoval`.
