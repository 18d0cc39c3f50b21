# Signal14: A store that a tab of release 2.0 filled again never learned its keys

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A new tab made a keyed save. The store was evicted, and a tab of 2.0 filled another. The new tab linked, and its repeat counted twice (G29).

**Cause.** A store asked the members for its idempotency keys only before its first install.

**Fix.** It asks at each pull until it has once read them all. A tab of 2.0 is also [shut out](bug-signal4-a-tab-of-2-0-shares-the-store.md), so it can fill a store only while no new tab is open.

**Test.** `TestATabletRecallsItsKeysIntoAStoreThatRelease2Filled`.

**Cost.** An upgraded store reads the list once. It takes saves before that, since it must work offline, so one that 2.0 filled after an eviction can repeat a save until its first link: [Signal14b](bug-signal14b-a-repeat-before-the-first-link.md).
