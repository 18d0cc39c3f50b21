# Lead3: A migrated idempotency key answered another request

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of leads from the code.

**How it showed.** After the upgrade, a write of another key under a used Idempotency-Key got 200, and was not made.

**Cause.** The migration dropped the old fingerprint, so the record answered any request of as many ops.

**Fix.** It keeps that fingerprint, and a request is hashed as release 1.x did. Any other gets `outcome_unknown`.

**Test.** The test of retries across a migration, in `internal/datadir/migrate/oldprogram_test.go`.

**Cost.** In a folder that 2.0 migrated, a retry gets `outcome_unknown`.

**What it left.** [Lead3b](bug-lead3b-old-context-under-a-migrated-key.md).
