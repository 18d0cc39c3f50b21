# Merge2: A nameless token's idempotency key swallowed another's write

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** Two programs, whose tokens were made without `--name`, sent the same increment under the key `job-1`. Both got 200, and the count was 1.

**Cause.** The fix of [Known14](bug-known14-anothers-idempotency-key.md) told senders apart only by name, and by default a token has none.

**Fix.** A token without a name is known by its ID. The second program gets the answer of [Merge5](bug-merge5-retry-under-another-name.md).

**Test.** `TestTheSameRequestFromAnotherSenderIsNeitherConfirmedNorSurelyRefused`.

**Cost.** If a nameless token is replaced between attempts, the retry ends in doubt.

**What is left.** Tokens of one name are one sender, so that a renewed token's retry gets its first answer. Programs that share a name must not share a key: [no rule can tell them from a retry](../whose-retry.md).
