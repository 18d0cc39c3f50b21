# Crew8: After a rotation, a tablet that had been another edge never pulled again

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A tablet kept a sent save of its former edge, and the cluster's keys were rotated. It stayed on old records, and `flush()` hung (D67).

**Cause.** It refused any pull that lacked a kept stream's receipts, and the former token had the old signature.

**Fix.** Only an unsent save needs its receipt. A stream that has none keeps the receipt that it has, and its saves are set aside if the members lose their records.

**Test.** `unproven` in `TestATabletTellsTheTruth`.

**Cost.** Those saves stay in the store, and count as `kept`. Unsent ones still need a good token of their edge, as any push does.
