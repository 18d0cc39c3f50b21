# Rescue1: A given-up range stayed gone though a folder had it whole

2027-01-09. Fixed. Found by a model that listed the known limits of release 2.0.

**How it showed.** A member that had been away had a whole copy of a range that was given up. Its salvage only listed those keys (B2, B19, D35).

**Cause.** The cluster's clock covers those writes, so nothing said whether the folder had missed a delete.

**Fix.** A give-up records its *age*: the edits that may have changed the range. Folders that together have had all of those enter its keys, with their counters. Each such record keeps a ban as a receipt, so a second run undoes no delete.

A key is still listed if it has been listed or written since, as it may have been imported, or if it has an edge's write, which that edge may make again.

**Test.** `TestAFolderThatHasAGivenUpRangeWholeBringsItBackOnce`. The recorder's judge now owes each given-up version that a folder could read and its list does not name.

**Cost.** A ban for good in each such record. A give-up by release 2.0, or of over 4,096 origins' edits, has no age.
