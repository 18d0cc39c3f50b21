# Holes10: A disk that takes no writes made no link once its trails were damaged

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** In a test of [Holes6](bug-holes6-no-table-can-be-read.md). The member refused every peer that was behind it, "until the gaps in its trails have been filled", so its unsent edits stayed on its disk.

**The cause.** A member that cannot judge a peer's head waits for a hole in its trails to be mended from the log. One that only sends mends nothing.

**The fix.** It does not wait, as a member with a full disk did not. `TestAWriteLeavesADiskThatTakesNoMoreThoughEachOfItsTablesHasABadSector` shows it.

**What it costs.** For such a member the damaged part of the trails is [out of reach](bug-forks1-trail-out-of-reach.md), unless its log has it. At first it did not look there, which could [hide a fork](bug-holes11-head-taken-on-trust.md).
