# Hulk2: The feed named no author for the removals and increments of a salvaged folder of 1.x

2027-01-09. Fixed. Left by the model that fixed [Desk4](bug-desk4-salvaged-removal-has-the-wrong-author.md).

**How it showed.** In a test. The feed had the folder's unsent increment, with an empty author (D5, D18). Before that fix it had a guess, which was right if only one person had written the document.

**Cause.** Authors came only from a log of this format.

**Fix.** The old log is read too. A conversion may name a running sum by its origin or by its first dot, so an increment is noted under both.

**Test.** `TestASalvageOfRelease1FeedsRemovalsAndIncrementsWithTheirAuthor`.

**Cost.** One more pass over the old log.
