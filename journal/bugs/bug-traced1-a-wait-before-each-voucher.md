# Traced1: After a give-up, an edge's writes each waited 2 s to be asked for a voucher

2027-01-09. Fixed. Found by the recorder, and traced by a model.

**How it showed.** `--faults all` failed `outbox-stays` on seed 106132274. A minute after `--set-aside`, two edges still had 243 and 174 writes. Seed 533809733 failed in the same way. No release had this bug.

**Cause.** Those writes replaced labels whose receipts had been given up, so the home needed [vouchers](../vouchers.md). It asks in its answer, but first waited 2 s for a label that was not coming. The edge then took the news of the doubt for a failure, and paused 100 ms more.

**Fix.** A home asks at once about a label that may never come. An edge pushes again at once after a new request for vouchers, or a new doubt. A repeated answer still makes it pause.

**Cost.** One earlier push for each such write.

**Test.** `TestALongOutboxIsSetAsideWithoutAPauseForEachVoucher`, which fails without the fix, and without the edge's half of it.

The same run failed `feed-invented`: a salvage wrote preloaded keys of the given-up range again. That was the fix of Rescue1, which [has been undone](bug-siding1-late-salvage-undoes-a-delete.md). The judge is unchanged.
