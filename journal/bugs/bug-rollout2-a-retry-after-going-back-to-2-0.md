# Rollout2: A member that goes back to 2.0 refuses the retry of a write that it made

2027-01-09. Open. Found by an independent tester, a model, that was upgrading a running cluster.

**How it showed.** A member made an increment under an idempotency key, and was restarted with release 2.0. The retry got a plain 422, which says that nothing was written (D2, D11).

**Cause.** The fix of [Known14](bug-known14-anothers-idempotency-key.md) put the sender into the stored fingerprint. Release 2.0 compares that with a hash of the ops alone. The answer is 2.0's, so only what we store could change it.

| option | why not |
|---|---|
| Store 2.0's fingerprint, with the sender after it | 2.0 refuses a record with bytes left over, and compares the whole fingerprint. |
| Store an empty fingerprint, which 2.0 takes to match any request | There is then no place for the ops or the sender. |
| Mark the folder so that 2.0 refuses it | A member on which this release fails to start would have no way back, and its unsent edits no way out. That is worse than a retry that is refused for ten minutes. |

**To avoid it.** Stop the member's clients, and let their retries end, before it goes back.

**Test.** This bug's scene is expected to fail.
