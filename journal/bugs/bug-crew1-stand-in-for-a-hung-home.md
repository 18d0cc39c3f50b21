# Crew1: A write took minutes to leave a hung home, and a large one never left

2027-01-09. Fixed. Found by an independent tester, a model. [Yard4](bug-yard4-nobody-stands-in-for-a-hung-home.md) had noted the delay.

**How it showed.** An edge's home was paused, and its other parent was sound. A small write left after three minutes. One of 400 kB never did, nor any after it (B2).

**Cause.** Each call to the hung home took 45 seconds or more to fail. The edge made two pulls there before it moved, and every other push afterwards. The parent forgot a home's failure after two minutes, so with a large push its minute began afresh each time.

**Fix.** A member whose sync has lasted 10 seconds refuses edges at once. An edge probes a parent that has fallen silent before it pulls again, and a home before it pushes there directly. A parent remembers a failure for as long as the same operation keeps coming.

**Test.** `TestAnEdgeThatCanStillReachItsHungHomeLeavesItInGoodTime`: it now moves within 45 seconds, and the write leaves within 80 more. `TestAParentStandsInForAWriteThatTakesMinutesToReachIt`.

**Cost.** A disk whose syncs take over 10 seconds sends its edges elsewhere.

**The same cause** held up a tablet that was opened only briefly (Crew14).
