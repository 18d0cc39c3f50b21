# Disk15: Failing reads panicked a member that was mending its log

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of disks.

**How it showed.** "Range function continued iteration".

**Cause.** `stream.entries` yielded an error, and then the entries that had come with it.

**Fix.** It returns.

**Test.** `TestAStreamYieldsNothingAfterAnError`.

**Cost.** None.
