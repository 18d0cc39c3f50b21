# Design1: On a slow line a tablet delivered one save in twenty seconds

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** At 28 kbit/s, 7 of 400 saves arrived in 130 seconds.

**Cause.** Each push had up to 256 KiB, and a member ends a request that is too slow.

**Fix.** As at an edge, a stream's pushes begin at 1 KiB, grow while they go well, and halve after any failure. One that has run out of time is given longer. All 400 now arrive in 33 seconds.

**Test.** `pushes` in `TestATabletKeepsSyncing`.

**Cost.** A backlog takes two more pushes to reach the full size.
