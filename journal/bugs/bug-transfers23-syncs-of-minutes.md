# Transfers23: A resync never ends on a disk whose every sync takes 150 rounds

2027-01-06. Fixed. A disk whose syncs take over 30 rounds now gets no spool, and the test passes. The rest is as it was written.

**How it shows.** Found by a developer who was tracing a mutation that was not caught, in the simulator. With syncs of 400 rounds a full resync was begun again and again for 40,000 rounds, and so it was with syncs of 150. With 100 it ended, but the story has a retention of less than one sync, and the member was expired again each time. Nothing is lost or answered wrongly.

**Cause.** The asker hangs up if its disk seems hung: if no slow sync has ended for as long as a lease lasts. Opening the spool makes some syncs in a row that are not counted, since they must not wait for room. The sender then lets its snapshot go.

**Why it is open.** Counting those syncs too should cure it. That was not tried.

**Test.** `TestADepotWhoseEverySyncTakesOverFiveMinutesFinishesItsResync` is expected to fail.
