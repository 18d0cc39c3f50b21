# Known14: One token's idempotency key swallowed another's write

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the known limits.

**How it showed.** Two programs with different tokens each sent the same increment under the key `job-1`. Both got 200, and the count was 1.

**Cause.** A request's fingerprint left out its author, at members and at edges.

**Fix.** The stored fingerprint has the token's name, so the second gets 422. A record of release 2.0 still answers its retry. Tablets are unchanged, since their author may change between repeats.

**Test.** `TestTheSameOpsByAnotherAuthorAreNoRetry`.

**Cost.** A retry under a token of another name gets 422, though the write was made. Since [Merge5](bug-merge5-retry-under-another-name.md) that says `in_doubt`.

**Not chosen.** With the name in the record's ID, a retry across the upgrade, or under a renamed token, would count twice.

**What it broke.** The recorder sent each retry under another name, to see which attempt had made the write. Until Merge5 was fixed, it changed the name only while every attempt had been refused.
