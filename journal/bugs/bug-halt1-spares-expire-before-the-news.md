# Halt1: Spares expired before their site could learn of a restore

2027-01-09. Fixed. Suspected by a model that read the tablet's code, and reproduced by another.

**How it showed.** An edge or a tablet sent a write, and lost its link. Every member was restored from an earlier backup, and the site came back eight days later. The tablet's save was gone, and the edge's delete was undone (D64).

**Cause.** An edge dropped old spares with no link. A tablet dropped them at the hello of the very comparison that was to tell it of the restore.

**Fix.** An edge counts a spare's age up to its pull's last commit, and from no earlier than its parent's date, so a slow clock that is put right expires none. A tablet drops spares only when it resumes, or after an install.

**Test.** `TestAnEdgeThatIsAwayForAWeekAfterARestoreStillSendsItsSpares`, `TestAnEdgeWhoseSlowClockIsPutRightKeepsItsSpares`, `TestATabletThatIsAwayForAWeekAfterARestoreStillSendsItsSpares`.

**Cost.** A site with no link keeps its spares for as long as it has room for them.
