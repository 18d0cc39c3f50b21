# View2: A restart forgot that the feed was being read

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of queries, feeds and watches.

**How it showed.** A reader that called every 20 seconds got 410 after a clean restart, and lost 50 edits.

**Cause.** The time of the last read was only in memory.

**Fix.** The empty file `feed-idle` exists while nobody reads the feed, and a start that lacks it counts as a read. Counting every start as one needs no file, but would keep the stable log of every member for a minute, on a full disk too.

**Test.** `TestARestartKeepsStableEditsOnlyIfTheFeedWasBeingRead`.

**Cost.** The first read after a quiet minute waits for two syncs.
