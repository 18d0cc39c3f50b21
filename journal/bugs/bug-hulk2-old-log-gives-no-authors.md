# Hulk2: The feed names no author for the removals and increments of a salvaged folder of 1.x

2027-01-09. Open. Left by the model that fixed [Desk4](bug-desk4-salvaged-removal-has-the-wrong-author.md).

**How it showed.** In a test. The feed had the folder's unsent increment, with an empty author (D5, D18). Before that fix it had a guess, which was right if only one person had written the document.

**Cause.** Authors come from the patches in a folder's log. A patch of release 1.x loses its counters when it is converted, so the old log is not read for this.

**Test.** `TestASalvageOfRelease1FeedsAnIncrementWithItsAuthor` is expected to fail.
