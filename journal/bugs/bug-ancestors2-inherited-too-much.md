# Ancestors2: A write left a value that its context had named

2027-01-05. Fixed. Its cure has since been replaced by [that of C14](bug-c14-older-value-shows.md). Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** The schedule of rotting disks with seed 600001 showed a value beside a write that had replaced it, in about a third of its runs. It needed no damage.

**The cause.** The first cure for [C14](bug-c14-older-value-shows.md). A write leaves out the ancestors of a version that its replica has delivered, since that has removed them.
But an edit with a carried context does not wait for its parent, so a replica can have it and still hold what that parent replaced. Another replica, which had the parent, added that value to the line.

**The fix.** Only an edit that waits for all its parents inherits their lines. A flag says so, until the change meets its record.

**The test.** `TestAWriteRemovesEveryAncestorThatItsContextNames`.

**The cost.** The line of a write with a carried context goes back only as far as that context. The flag takes no byte, and release 1.0 passes over it.
