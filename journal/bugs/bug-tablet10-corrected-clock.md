# Tablet10: A corrected clock expired a tablet's idempotency keys

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** The device's date was put forward by 40 days, and a save that was repeated seconds later counted twice.

**Cause.** Keys expired by the difference between two readings of `Date.now()`.

**Fix.** The table has its own clock. From one key to the next that advances as the device's does, but never backwards, and by six hours at most.

**Test.** `clock` in `TestATabletTellsTheTruth`.

**Cost.** A tablet that is seldom used keeps keys for longer than 30 days.
