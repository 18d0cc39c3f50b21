# Transfers17: A read outlived its connection, and held trimming for 300 rounds

2027-01-06. Fixed. Found by the random schedules. It came with the fix of [Transfers14](bug-transfers14-slow-line-behind-a-proxy.md), and was never released.

**How it showed.** `TestRandomSchedules` at seed 20160 stalled trimming in 8 plays of 30. An asker had lost power just as its state delta was sent.

**Cause.** The sender reads again after a timeout, since an asker of release 1.0 is silent while it installs. The first timeout had marked the connection as given up, so closing it left it open for its remains to be read.
That moved the deadline of the second read out to 300 rounds, and the lease lasts until that read ends.

**Fix.** Only a connection with no reader is left for its remains, and no read begins once it is closed.

**Test.** `TestCloseEndsEveryReadThoughOneHadTimedOut`. The seed passed 40 plays of 40. `TestSchedulesOfSplitRecords` at seed 722016 was stalled in the same read: it failed 4 plays of 10 before this fix, and none of 10 after. So was `TestSchedulesOfRottingDisks` at seed 7100168, in 2 plays of 377 before, and none of 595 after.

**Cost.** None.
