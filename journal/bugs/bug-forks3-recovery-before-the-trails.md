# Forks3: Edit recovery drops another life's writes that it cannot judge at once

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

A resumed machine took writes while it was cut off, and then lost its store. [Recovery](bug-c7-recovery-of-another-life.md) judged each batch of its log alone, took one of which nothing was known for a duplicate, and deleted the files. That lost writes in two ways:

- The state delta that refilled the member brought only the end of the first life's trail. Recovery did not wait for the rest, which the neighbours had. At Hollin's size that takes a first life of a few thousand batches.
- Past the trails a later batch proved the fork, since what it had replaced was still there. The batches before it were dropped all the same.

At the first batch that it cannot judge, a pass now looks through the rest. A later batch that the replica has speaks for all before it. Otherwise the pass waits until the search for the trails has ended, and
if a later batch is of another branch, that begins after the last which is known to be common, as in a meeting. An origin's head counts as evidence too, so an ordinary damaged log seldom waits.

`TestRecoveryWaitsForTheTrailsThatTellTwoLivesApart` and `TestRecoveryKeepsTheWritesThatPrecedeTheFirstSignOfAFork` show it.

**Cost.** Such a pass reads the log twice. A member whose last own batches cannot be judged answers only once its neighbours have been asked for their trails: minutes after a refill, and some 250 rounds if one of them does not answer.
With no link it waits for one, unless it is the only member or has `--accept-stale-data`. If nothing at all shows the fork, [the writes are kept in doubt](bug-forks1-trail-out-of-reach.md).
