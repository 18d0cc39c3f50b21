# Logs6: Idempotency records never expire at a member that keeps restarting

2027-01-05. Open.

**How it shows.** A member that always restarts within ten minutes keeps every idempotency record, and any `retries_in_doubt` lasts as long. No answer is wrong. Both end once it has run for twenty minutes.

**Cause.** An era is ten minutes of one run, and each start counts from nothing. A new era is also only in memory until the store's next flush, so a crash can take it back.

**What was tried.** Nothing was built. The wall clock will not do, since a jump would expire records early, and a retry would then write twice. The running time would have to be saved every minute or so, on an idle or full disk too, and a doubt that begins at a start could no longer end with its era.

**Test.** `TestDoubtEndsAndIdempotencyRecordsExpireThoughTheReplicaKeepsRestarting`, which is expected to fail.
