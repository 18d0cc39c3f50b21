# Trust29: A refilled member whose wall clock was behind was not heard by a far one, and so kept waiting

2027-01-06. Fixed. The fix of [Trust24](bug-trust24-queued-reports.md) caused it. No answer was wrong.

Found by an independent tester of the fixes, on real processes.

**How it showed.** Crewe held later reports of York than Leeds did. York lost its disk, and came back with a wall clock that was behind, in reach of Leeds alone.
It waited to hear from Crewe for up to 256 reports, or until somebody wrote, with every member in reach.

**Cause.** York's beats went on from Leeds's stamp, and so were ones that its lost disk had used. Crewe dropped those reports, and its stamp was passed back only if it was far ahead.
That did no harm until a poll needed its nonce to be heard. And if both disks' claims dated from the same beat, Crewe was sent stamps alone, and kept the lost disk's claims.

**Fix.** While a member waits, any stamp that is ahead of its report is passed back, and each of its reports is sent with its claims.

**What failed.** At first a stamp stopped on its way back if the wait ended meanwhile, as one of format 1 does after two reports. The members that had passed it then heard nothing of the author either, for up to 256 reports.
Found by a second developer who was fixing the same bug. So a stamp that has started back goes all the way.

**Tests.** `TestARefilledDiskWhoseWallClockIsBehindIsHeardByAFarMember`, `TestAStampThatIsOnItsWayBackReachesAMemberWhoseWaitHasEnded` and `TestAWaitingMembersClaimsAreSentThoughItsLostDiskUsedTheSameBeat`.

**Cost.** A few more bytes in a waiting member's reports, and a subscription that is made again when a route to it changes. No format changes.
