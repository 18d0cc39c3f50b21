# Disks5: a member that has lost its roster accepts a loss without asking the others

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A founder was cut off, with its roster's records and both their copies damaged ([S3](bug-s3-forgotten-revocation.md)). It said `no_good_copy`, and the loss was accepted at once. When the link came back, a sound member that had joined later gave up its records, and a revocation with them.

**Cause.** An acceptance asks every member, and this one knew only the founders.

**Fix.** The roster's values are also in `roster.json`, outside the store. It may lag by a round, so tokens are still refused until the repair. But the member knows whom to ask and to call, who has been removed, and which tokens may not even ask for its status.
If that file is damaged too, it is [Disks9](bug-disks9-every-copy-of-the-roster.md).

**Tests.** `TestAMemberThatHasLostItsRosterStillAsksEveryMemberBeforeItAcceptsALoss`, `TestAMemberThatHasLostItsRosterStillKnowsWhoHasBeenRemoved`.

**Cost.** One more small file, which is written when the roster changes, and which release 1.0 ignores.
