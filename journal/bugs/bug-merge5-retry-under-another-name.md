# Merge5: The retry of a write that was made got a sure refusal

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** A program retried an increment with the next shift's token. It got a plain 422, though the count was 1.

**Cause.** The fix of [Known14](bug-known14-anothers-idempotency-key.md) hashed the author and the ops together, so a member could not tell another sender from another request.

**Fix.** Half of the stored fingerprint depends on the ops alone. The same ops from another sender get 422 with `in_doubt`, at a member or an edge, which the clients report as an unknown outcome.

The recorder again sends every retry under another name, and then goes on to the name that gets the first answer. Its judge allows that 422 only with `in_doubt`, and only if another name may have made the write.

**Test.** `TestTheSameRequestFromAnotherSenderIsNeitherConfirmedNorSurelyRefused`.

**Cost.** Such a retry does not get the first answer, as it did from release 2.0. It cannot be told from Known14's second write, for which that answer is a loss.

| option | why not |
|---|---|
| Give the first answer if the key looks random | Two programs may both name a write after one order's UUID, and one write is then lost silently. |
| Answer `outcome_unknown` | That asks for more retries, which fail until the record ends, and the last then counts twice. |
