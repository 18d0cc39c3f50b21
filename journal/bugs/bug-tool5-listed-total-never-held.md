# Tool5: A salvage listed a total that no member had

2027-01-09. Fixed. Found in this round by an independent tester, a model, in the area of the operator's tools.

**How it showed.** One folder had 36 and another had set 100. The list had -4 and 96.

**Cause.** A folder's line joined every folder's offsets, but not the values that those writes had set.

**Fix.** It takes the versions of any folder whose offsets it uses.

**Test.** `TestFoldersThatAreNotLevelListACountersTrueTotal`.

**Cost.** None.
