# Stranded12: a fork is never found if the log has lost all that overlaps the other life

2027-01-05. Open.

**How it shows.** A machine was resumed from a snapshot. Before its new writes have spread, its log loses all those whose dots the first life had used too, and the next. The rest are recovered.
If both lives went on with one running sum, only the second's amount counts, so the first life's increments since the snapshot are lost. Plain values are all kept. In a [shadow](bug-disks11-read-only-and-damaged.md) the next write need not be lost.
It also happens if those writes had spread and been renamed, when the log has lost all of them. A shadow then sends the rest at once ([Stranded4](bug-stranded4-log-of-an-unknown-life.md)). Without that they waited, and gave the same total once the disk was repaired.

**Cause.** The copies are of dots beyond the first life's end, so no digest is compared. They keep the origin's name, and their sum is taken for the later one of the same series (R22).

**What was tried.** A shadow compared the link of the batch that follows the peer's head, and took the twin's name from there. Earlier copies had kept the old name, which got the first life renamed, and a recovery on the disk then showed values twice. That was taken out.
Nothing was built for the rest.

**What might do.** A patch says which sum it goes on from. If the record has a later sum of that series, under an earlier dot than the patch's, they are of two lives. A recovery could see that only with the first life's record at hand, so whoever holds it would have to refuse the copy, and rename its own branch.

**Test.** `TestIncrementsOfBothLivesCountThoughTheLogHasLostAllThatOverlaps`, which is expected to fail, on the disk and in a shadow.
