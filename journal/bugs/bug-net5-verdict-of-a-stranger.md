# Net5: An expired member ignored the verdict of one that had joined meanwhile

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** Linked only with that member, it stayed `ready` for over 20 rounds, and then warned that nobody had added it.

**Cause.** A stranger's report was ignored, and its admission was among the edits that an expired member is not sent.

**Fix.** A member takes a verdict about itself from any report.

**Test.** `TestAnExpiredMemberIsToldByOneThatJoinedMeanwhile`.

**Cost.** None. A wrong verdict costs only a resync.
