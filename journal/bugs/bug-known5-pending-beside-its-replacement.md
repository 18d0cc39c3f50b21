# Known5: An edge showed its pending write beside the one that replaced it

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** A client carried a context from a cut-off home to another member, and replaced the edge's write there. The edge moved to that member, and showed both (B5).

**Cause.** The parent sent its ban, but `byName` kept a ban only for versions that the view held.

**Fix.** A ban chooses a pending version as it would that write's remaking, within its scope. Both judges have lost their excuse.

**Test.** `TestAPendingWriteIsNotShownBesideTheOneThatReplacedIt`.

**Cost.** None. Nothing more is sent.

**What failed.** To drop the whole pending version would hide fields that nobody replaced: `TestAPendingPatchLosesJustTheFieldsThatWereReplaced`.

**Tablets.** They had the same fault, and now have the same rule: `TestATabletAgreesWithGo`.
