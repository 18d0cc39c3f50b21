# Stranded4: edits stay in a damaged log that cannot show which life it is of

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A machine was resumed from a snapshot, and other members had renamed one of its lives. Its disk then took no writes, and its log had lost the fork's witness and the last batch that the peers hold of that life, and the batch after each.
The edits that followed stayed on the disk until that was repaired.

**Cause.** A copy must carry the name that the peers know its branch by ([Stranded5](bug-stranded5-copies-under-the-old-name.md)), and a shadow had only those two digests to tell by.

**Fix.** It asks its peers about the log's first batch after the fork, as they meet: under the new name if that branch reaches so far, and else under the old. One that is of neither is copied under the origin's twin.
That is the name which a recovery on the disk comes to, so that recognises the copies. It needs the hashes of format 2. What nothing can tell is [Stranded12](bug-stranded12-lives-that-do-not-overlap.md), on any disk.

**Test.** `TestWritesLeaveAShadowThoughItsLogCannotShowWhichLifeItIsOf`.

**Cost.** Such copies leave three rounds later. A meeting has one more question, of a kind that it had already.
