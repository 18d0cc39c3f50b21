# Holes18: A block that failed just as its compaction ended left a hole for good

2027-01-06. Fixed.

**How it showed.** Found by the test suite: `TestSectorsThatFailAndRecoverAmongMendsAndStartsLoseNothing` failed now and then, with 74 keys still refused on a sound disk.

**Cause.** A compaction read the block, and saw no hole. Before it installed its table, a read met the failing sector. The hole then awaited a table that was gone, though the new one had its keys.

**A failed attempt.** From the end of the merge until the install, a failed read of one of its tables made no hole. That caused [Holes20](bug-holes20-gap-with-no-hole.md).

**Fix.** The hole is made, and the compaction is dropped, as for [Holes19](bug-holes19-repair-during-a-compaction.md).

**Test.** `TestABlockThatFailsOnceItHasBeenRewrittenLeavesNoHole`.

**Cost.** That of Holes19.
