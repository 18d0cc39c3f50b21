# Sets1: The offset of a recovered sum is renamed with the other life

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A resumed machine's increment was recovered from a damaged log as a copy, and the counter was then set. Once the first life had been renamed, one replica showed 5 or 1005 and the others 105, under equal clocks.
It came with [D2's cure by refusal](bug-d2-set-across-a-fork.md), which took the marks off offsets, and was in no release.

**Cause.** A copy keeps its name, but a rename took every offset that named a doubled dot. Two kinds of replica had such an offset and something to rename.
One had the first life, and took the set without the copy, since nobody waits for a version that came as a copy (R4). The other had the copy, and an earlier edit of the first life.

**Fix.** The set waits for the copy's own dot, by a cut that takes nothing. A holder of the other life cannot take that copy until it has renamed its branch. And a rename leaves the offset of a sum that has come only as a copy.

**Tests.** `TestASetOfACopiedSumWaitsForTheCopy`, `TestARenameLeavesTheOffsetOfACopiedSum`.

**Cost.** Such a set names one more dot, and waits for the copy even where the original has come. No format changes.
