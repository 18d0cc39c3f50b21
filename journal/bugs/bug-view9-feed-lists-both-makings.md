# View9: The feed listed an edge's write twice

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of feeds.

**How it showed.** An increment that had been made again was in the feed under two dots (D18).

**Cause.** Each making was listed by its own dot.

**Fix.** The feed names an edge's edit by its label and its place in the batch. It leaves out a making that follows another in its log. If the first has left the log by then, the second comes under the same name.

**Test.** `TestABatchThatIsMadeOnBothSidesOfACutCountsOnceAndHasOneNameInEveryFeed`.

**Cost.** A read of a receipt for each batch of an edge's, and one pass over the log when there are two makings. The feed's `dot` of such an edit is no longer that of its version.

**What failed.** The name alone still lists the write twice. Leaving it out alone fails a reader that changes members.

**Since then** [View9b](bug-view9b-second-making-after-the-log.md) has been fixed too.
