# Lead25: A salvage listed deleted values as given up

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of leads from the code.

**How it showed.** The salvage of a folder from before a fold listed each value that had since been deleted, with the note of a range that was given up. The import brought them back.

**Cause.** Keys that a conversion cannot vouch for were treated as an emptied range, whose values are all worth importing.

**Fix.** They have a note of their own, and `may_be_deleted` if the cluster has had the version or the sum. An import refuses such a line.

**Test.** `TestAConvertedFolderFromBeforeAFoldBringsNothingBack`.

**Cost.** None.
