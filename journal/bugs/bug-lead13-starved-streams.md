# Lead13: Four waiting streams starved the rest

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** With saves from four openings rightly waiting, a save of another key did not leave in 90 seconds.

**Cause.** A home's one turn went to the first stream that was due, and one of the four always was.

**Fix.** The turn goes to the stream that has been due for longest. An operation that follows one which is still here is not pushed.

**Test.** `turns` in `TestATabletKeepsSyncing`.

**Cost.** None.
