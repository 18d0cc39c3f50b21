# Rescue1: A given-up range stayed gone though a folder had it whole

2027-01-09. Open. Found by a model that listed the known limits of release 2.0.

**How it showed.** A member that had been away had a whole copy of a range that was given up. Its salvage only listed those keys (B2, B19, D35).

**Cause.** The cluster's clock covers those writes, so nothing said whether the folder had missed a delete.

**What failed.** Commit 2d1a8763 had a give-up record the edits that may have changed its range. Folders that had had them all entered each key whose record was empty. That [brought a deleted record back](bug-siding1-late-salvage-undoes-a-delete.md), so it was undone.

Once tombstones are trimmed, two histories leave the same records and clocks. In one, the key was imported and deleted after the give-up. In the other, some other key was. A fix must therefore keep a lasting trace of each delete in such a range, which a member on release 2.0 would not write. Entering keys only while no later edit is stable would be safe, but a cluster in use is past that before its salvage.

**Test.** `TestAFolderThatHasAGivenUpRangeWholeBringsItBack` is expected to fail.
