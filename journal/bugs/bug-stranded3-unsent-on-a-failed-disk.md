# Stranded3: a failed disk counts edits as unsent that have left

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** The edits of a member whose disk had failed left and became stable, and it went on counting them in `unsent_edits`. The runbook says to wait for that to be zero.

**Cause.** Reports leave out what is stable, and a replica that had failed could not raise its watermark.

**Fix.** It raises it in memory. It trims nothing, so nothing on its disk depends on that.

**Test.** `TestAFailedDiskKnowsThatItsEditsHaveLeft`.

**Cost.** None.
