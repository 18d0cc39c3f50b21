# Trimming1: A member on a full disk forgot a peer's watermark

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** `TestSchedulesOfRottingDisks` seed 46 failed about once in 70 runs with "waited 40 rounds for trimming". One member's watermark stayed behind for one origin. The damage in that schedule had no part in it.

**Cause.** A power cut took the member's watermark back, and it started on a full disk. A peer told it the higher one. `RaiseWatermark` gives up its wait for the write lock when the disk is full, and whether it gets a free lock first is a matter of which goroutine runs. When it gave up, it dropped what it had been given.
A link tells a watermark once, and reports leave out what is stable, so nothing brought it again until that origin made another edit or a link was made anew. Tombstones and logs stayed meanwhile. No answer was wrong.

**Fix.** What cannot be taken now is kept for the next round, as it already was while the store had a hole.

**Test.** `TestAWatermarkThatCannotBeRaisedNowIsRaisedByTheNextCall`. It cost nothing.
