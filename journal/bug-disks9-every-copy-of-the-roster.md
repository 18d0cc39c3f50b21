# Disks9: a member that has lost every copy of its roster knows only the founders

2027-01-05. Open.

**How it shows.** The roster's records, both copies in the store and `roster.json` are all damaged, and that is found at a start. Until a peer has repaired it, the member lets a removed member link, and any token ask for its status and accept a loss.
An acceptance then asks only the founders. Later members give up their good copies of those keys, and the roster's facts if those are among them.
A file that is missing or old does the same for the members that it lacks. Release 1.0 does not write it, so that is so at the first start after an upgrade.

**Cause.** Nothing on that disk names the others.

**What was tried.** [Disks5](bug-disks5-loss-accepted-without-a-roster.md) added the file. To refuse every acceptance without a roster would leave a cluster of one damaged for good. The clock names only the members that have written, and those that have been removed too.
What is left to try is that a member which was not asked keeps its good copy, and that needs a loss to say who was asked.

**Tests.** `TestAMemberThatHasLostEveryCopyOfItsRosterGivesUpNothingThatAnotherHolds` and `TestAMemberWhoseRosterFileIsOldGivesUpNothingThatAnotherHolds`, which are expected to fail.
