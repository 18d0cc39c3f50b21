# Disks9: a member that had lost its roster acted as if it knew it

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** The roster's records and both copies in the store were damaged, and that was found at a start, with `roster.json` damaged, missing or old. The member let any token ask for its status and accept a loss.
An acceptance then asked only the members that it remembered, and the others gave up their good copies. It also sent all its records to a member that had been removed.

**Cause.** It knew that its roster was lost, but only the API's other calls heeded that. [Disks5](bug-disks5-loss-accepted-without-a-roster.md) had added the file, which nothing vouches for.

**Fix.** Whatever is left of the roster is now only a lower bound. Until a peer has repaired it, the member takes no token, accepts no loss, sends no state delta, vouches for no edit, lists no undeclared caller, and declines a caller that says it was removed.
It reads the roster's facts from its log too, so it knows of a recent removal, and a member that was removed earlier needs the state delta that it is refused. It asks any caller for the repair, and not only those that it remembers.
If no peer can repair it, `--accept-stale-data` makes it go by what is left.

Whom it links with meanwhile is [Disks43](bug-disks43-lost-roster-links-with-a-thief.md).

**Tests.** `TestAMemberThatHasLostEveryCopyOfItsRosterGivesUpNothingThatAnotherHolds`, `TestAMemberWhoseRosterFileIsOldGivesUpNothingThatAnotherHolds`, `TestAMemberThatHasLostItsRosterTakesNoTokenAndAcceptsNoLossUntilItIsToldTo`,
`TestAMemberThatHasLostItsRosterGivesNoRecordsToOneThatWasRemoved` and `TestAMemberThatHasLostItsRosterFindsARecentRemovalInItsLog`.

**Cost.** Such a member gives no status or metrics until it is repaired, and its start reads the whole log. A cluster of one needs the override once.
