# P6: No edit was called unsent while the only peers had expired

2027-01-05. Fixed. Found by the promise check of release 1.0.

**How it showed.** A member whose one remaining peer had expired took a write, and `unsent_edits` was 0.

**Cause.** A stable edit was taken to be held elsewhere.

**Fix.** Only [reports that add up](bug-a11-copies-from-the-watermark.md) count. The fullest is kept in `standing.json`, once a minute at most, so that a start with no link does not call everything unsent.

**Test.** `TestAWriteThatIsStableOnOneDiskIsUnsent`.

**Cost.** A member that is the whole cluster always shows unsent edits. There the count leaves out origins that it has retired, but is never 0, since the edit that retired them is unsent too.
