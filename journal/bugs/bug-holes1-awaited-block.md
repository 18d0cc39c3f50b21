# Holes1: A hole could never be mended once its unreadable table was lost

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** `RottingDisks` seed 300217. Every repair of one range failed with "more damage has been found meanwhile", and so did accepting its loss. `Documents` seed 63 met it in a few runs of a hundred.

**The cause.** It came with [the rereading of blocks](bug-s1-read-error-that-passes.md). A repair gives up if a block that it went without has been read since, which it judged by the list of lost blocks. A start empties that list for a table that it cannot open.

**The fix.** It judges by whether the hole is still there. `TestAHoleThatAwaitsABlockCanBeMendedThoughItsTableIsThenLost` shows it. It costs nothing.
