# Disks2: a backdated repair passes over changes that it cannot read

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Only in a test of the store. A backdated repair reads the tables above a hole as they were when it began. If one had since been compacted away and was then found damaged, no hole was noted, so its removals were missed and a replaced value could come back.

**Fix.** The walk fails if it has met a new hole, and the repair begins again.

**Test.** `TestLaterChangesThatCannotBeReadAreAnErrorThoughTheirTableHasBeenCompactedAway`. **Cost:** none.
