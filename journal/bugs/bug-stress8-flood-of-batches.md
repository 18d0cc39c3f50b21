# Stress8: A flood of batches got few of them made

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of load.

**How it showed.** Sixty clients each sent a batch that took a second by itself. About one in five seconds was made, and the rest got 503 after 20 seconds of work.

**Cause.** Drafting before the write lock was bounded in memory and not in work. All the requests merged their documents by turns, and ran out of time together.

**Fix.** A request whose early drafts prove costly becomes a long one at once, and those go one at a time. The same flood now has 74 made in 74 seconds.

**Test.** `TestABatchOnManyLargeDocumentsQueuesBeforeItHasMergedThemAll`.

**Cost.** Large batches on documents of some hundred fields or more are drafted on one core.
