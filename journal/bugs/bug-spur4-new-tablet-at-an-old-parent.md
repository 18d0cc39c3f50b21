# Spur4: A new tablet did not say why it could not fill from release 2.0

2027-01-09. Fixed. A model reproduced it from a lead.

**How it showed.** In a test whose parents answer 404 on `/v1/sync/retries`, as release 2.0 does. The tablet stayed empty, and its error did not say what to do.

**Cause.** A new store first reads the idempotency keys of its last, and passed that refusal on as it was.

**Fix.** The error is `syncing`, and says to upgrade the parent. The changelog has the order of upgrade.

**Test.** None since 4.0, which runs beside no parent on 2.0.
