# Points1: A data race at the start of a removed member

2027-01-09. Fixed. Found by the race detector, while a model tested other fixes.

**How it showed.** `TestAForcedRemovalFreesTrimmingAndStrandsOnlyWhatNobodyHeld` failed under `-race`. No answer was wrong.

**Cause.** A start noted whether a removed member may be exported after it had begun the sweep of remakings, which reads that note.

**Fix.** The note is atomic. No client is served before it is set.

**Test.** That story, under `-race`.

**Cost.** None.
