# Known8: Sessions and retries vouched for a write that was given up

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of known issues.

**How it showed.** After a give-up, a client's own write was 404 within its session, and its retry got 200.

**Cause.** A give-up began a generation, but kept the store's incarnations and idempotency records.

**Fix.** It forgets both, as damage to those tables would. The session gets `session_lost`, and the retry `outcome_unknown`.

**Test.** `TestNoSessionOrRetryVouchesForAWriteThatWasGivenUp`.

**Cost.** Every session at that member ends, its retries are in doubt for one era, and its indexes are built again.
