# D9: Increments left whole paths in the trails

2027-01-05. Fixed. Found by an independent review of documents in release 1.0.

**How it showed.** Twenty patches of 88 kB left 77 MB at every member, which no delete freed. With 65 such origins an offer passed the limit of a frame, and no disk could be refilled.

**The cause.** A trail's note spelled the path of each counter that a batch went on with. A state delta counted five bytes a batch, and sent each origin's last trail whatever its size. So it also sent the start of a gap and not its end.

**The fix.** In format 2 a note has a hash for a long path, which a rename finds in the record. A state delta counts real bytes, and drops the oldest notes before any digest. A fork's correction is split over several versions, since past 1 MiB it made its document undecodable.

**The test.** `TestIncrementsLeaveLittleMoreInTheTrailsThanTheirOwnText`, `TestTheTrailsOfAStateDeltaKeepToTheirBudgetAndReachTheEndOfEachGap` and `TestCountersUnderALongPathCountOnceThoughBothBranchesAddToThem`.

**The cost.** It is a difference of format 2, so until that is in use trails still keep whole paths. Each increment still leaves about 20 bytes until its trail expires.
