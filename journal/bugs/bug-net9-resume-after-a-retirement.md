# Net9: A state delta from an expired member never resumed

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** After one reset the transfer began again, if an origin had been retired while its sender was away.

**Cause.** Only a first call told the sender which origins the asker had swept, so a resumed one was offered a full resync.

**Fix.** The asker adds those that the offer names to its clock when it resumes.

**Test.** `TestAStateDeltaFromAnExpiredMemberResumesThoughAnOriginWasRetiredMeanwhile`.

**Cost.** None.
