# Lead3b: A migrated idempotency key answers another request that has an old context

2027-01-09. Fixed. Found by the model that fixed [Lead3](bug-lead3-migrated-key-answers-any-request.md), as a case that its fix leaves.

**How it showed.** In a test. After the upgrade, a write of another key, with a context of release 1.1 and a used `Idempotency-Key`, got 200 and was not made (D11).

**Cause.** The old fingerprint covers the context, which this release cannot read. Such a request is taken for the retry, since refusing it would refuse true retries too.

**Fix.** The member opens the old context, and hashes it as release 1.x did. One that was not signed for that key gets `bad_context`.

**Test.** `TestAMigratedKeyAnswersNoOtherRequestThatHasAnOldContext`.

**Cost.** Release 2.0 dropped the fingerprints when it migrated a folder. Every retry of such a record now gets `outcome_unknown`.
