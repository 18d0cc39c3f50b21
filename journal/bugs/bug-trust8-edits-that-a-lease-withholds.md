# Trust8: A refilled disk answered without edits that a lease kept out of a report

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

A member that holds a snapshot for a peer reports no more than the snapshot's clock, and only a count of the rest. A restored disk that had as many edits from elsewhere took itself for level, and answered without
records that it had shown. This is a twin of [P13](bug-p13-refill-without-its-write.md).

A report now names those edits apart from its clock, so they count in a poll and still raise no watermark. `TestARefilledDiskWaitsForWhatAMemberHasMadeWhileItSendsASnapshot` and `TestARefilledDiskWaitsForTheEditsOfALeaseHolderOnASlowLine` show it.
It costs up to one more clock in that member's reports. Release 1.0 would misread that, so the fix holds only once format 2 is in use.
