# Tablet7: A frozen tab kept the lead

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** A hidden tab opened the tablet and was frozen. The visible one synced nothing, and said that it was connected.

**Cause.** A frozen tab keeps its locks, and only a change of visibility took the lead back.

**Fix.** The tab that leads speaks every two seconds, and a visible one takes the lead after ten of silence. A tab also ignores messages while it is frozen.

**Test.** `frozen` in `TestATabletKeepsSyncing`.

**Cost.** One message between tabs every two seconds.

**Other ways.** With the takeover alone, `flush()` took 60 seconds in three runs of three. The push went at once and the pull's first write waited, apparently for a read that a message had begun in the frozen tab. With its messages ignored, it takes 8.5. A hidden tab must still be able to take the lead, since it may have the newer token.
