# Trust27: A member with a slow disk never read its roster again

2027-01-06. Fixed.

Found by an independent tester of the operator's tools. Release 1.0 did not have it.

**How it showed.** Each of York's syncs took 2.5 rounds, and Leeds's crews kept writing. York had a revocation on its disk, and went on taking the token. Nor did it learn of a new member, or that it was leaving, so its drain never ended.

**Cause.** A load of the roster waits for the log's head to be synced (R5), which under load takes up to two syncs. The fix for S11 gave a round two rounds for that, so that a member whose disk hangs still links and reports. A request had one. Each then threw the load away.

**Fix.** A load runs to its end by itself, one at a time, and callers only stop waiting for it. While the roster is out of date, a token or a peer is also looked up in the store, with no lock and no sync.
So a revocation holds as soon as it is delivered, and a member that was removed by force is hung up on, even if the disk then hangs or fails. The roster itself still has only what is durable, and so has a refusal that tells a member of its removal.

**Tests.** `TestASlowDiskFollowsTheRosterWhileEditsKeepComing`, `TestADiskThatHangsGoesByTheBansThatItCannotSync` and `TestADiskThatFailsBeforeItHasReadAForcedRemovalMakesNoLinkWithThatMember`.

**Cost.** While the roster is out of date, one more read for each check of a token, and for each connection in a round. A ban whose outcome is unknown may hold until a restart, and then be gone.
Other changes to the roster take effect a few syncs after they come, as in release 1.0.
