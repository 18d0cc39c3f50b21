# Holes18: A block that failed just as its compaction ended left a hole for good

2027-01-06. Fixed.

**How it showed.** Found by the test suite: `TestSectorsThatFailAndRecoverAmongMendsAndStartsLoseNothing` failed now and then, with 74 keys still refused on a sound disk.

**Cause.** A compaction read the block, and saw no hole. Before it installed its table, a read met the failing sector. The hole then awaited a table that was gone, though the new one had its keys.

**Fix.** From the end of its merge until its install, a failed read of one of its tables is refused and makes no hole, as one already was after the install.

**Test.** `TestABlockThatFailsOnceItHasBeenRewrittenLeavesNoHole`.

**Cost.** If that compaction is dropped, the sector is found by the next read.
