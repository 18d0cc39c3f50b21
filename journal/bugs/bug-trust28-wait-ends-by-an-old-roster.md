# Trust28: A restored member with a slow disk ended its wait by its backup's member list

2027-01-06. Fixed.

Found by an independent tester of the operator's tools. Release 1.0 did not have it. Its developer found the twin in the watermark.

**How it showed.** York was backed up, Derby was added, and a write of York's reached only Derby. York was restored onto a slow disk while Derby was away. It got Derby's admission from Leeds, never asked Derby, and answered with the value that it had overwritten.

**Cause.** A round that could not have the roster in time ([Trust27](bug-trust27-slow-disk-never-reads-its-roster.md)) held back only its own claim. It judged the disk by the whole clock, which covered Leeds's report, and by the old roster.
One such round was enough, on an empty disk too. It also counted reports by that clock, so an edit could become stable without a new member that lacked it.

**Fix.** The roster keeps the clock from before it was read. Such a round judges the disk, and counts reports, by as much of its clock as the roster reflects.
To judge nothing in such a round would be simpler, but the wait would then last for as long as the roster kept changing.

**Tests.** `TestAnOldDiskThatIsSlowWaitsForAMemberWhoseAdmissionItHasYetToRead`, `TestASlowDiskTakesNoEditForStableWithoutAMemberWhoseAdmissionItHasYetToRead` and `TestAnOldDiskThatIsSlowEndsItsWaitThoughTheRosterKeepsChanging`.

**Cost.** On a slow disk, a wait or trimming may take two syncs longer after the roster has changed. An old disk that hangs or fills before it can read a changed roster goes on waiting until it can.
