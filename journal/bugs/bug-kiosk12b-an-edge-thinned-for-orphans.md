# Kiosk12b: An edge lost a `$max` that it sent again, for better ones that it did not

2027-01-10. Fixed. Found by an independent tester, a model. It is the edge's half of Kiosk12, and a twin of [Lead1](bug-lead1-thinned-for-values-set-aside.md).

**How it showed.** Readings of 400 and 300 were in batches that a lost prefix had emptied. Every member was restored, and the edge sent 200 and 100 again. The field read 100 (D63, D64).

**Cause.** The write of 100 thinned 200, for the two better values. Those were now orphans.

**Fix.** If an orphan has an extreme, the outbox's writes of its key no longer thin its stream's values. That holds too if the better ones were spares that had expired.

**Rejected.** Dropping the thins of every write from before a loss. A week of readings would pile up at the members.

**Test.** `TestAnExtremeIsNotThinnedForBetterOnesThatAreNotSentAgain`.

**Cost.** That key keeps each reading that is sent again, until its next write. [Wicket7](bug-wicket7-thinned-for-values-that-the-view-lacks.md) remains.
