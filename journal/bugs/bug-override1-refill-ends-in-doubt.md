# Override1: A disk that is refilled under an override ends in doubt

2027-01-08. Fixed. Found by [a review](../review-of-holes-indexes-and-the-engine.md).

**How it shows.** York starts empty with `--accept-stale-data`, and fills from Leeds. Derby then calls with later edits of York's lost disk, and has no hash to judge York's head by. York cuts its links, and says `edits_in_doubt`.

**Cause.** A disk notes the origins that its loss explains when its wait ends, as in [Trust16](bug-trust16-member-that-nobody-knows-of.md). The override ends the wait before the disk has any.

**The fix.** Such a disk notes each own origin that it first hears of from a peer, and doubts no head of those. They do not count as explained for contexts, since the member has been taking writes, and may have been resumed.

**Test.** `TestADiskThatIsRefilledUnderAnOverrideGetsItsEditsBack`, whose scene ended in doubt in 22 of 25 plays.
