# Rollout2: A member that goes back to 2.0 refuses the retry of a write that it made

2027-01-10. Fixed. Found by an independent tester, a model, that was upgrading a running cluster.

**How it showed.** A member made an increment under an idempotency key, and was restarted with release 2.0. The retry got a plain 422, which says that nothing was written (D2, D11).

**Cause.** The fix of [Known14](bug-known14-anothers-idempotency-key.md) put the sender into the stored fingerprint. Release 2.0 compares that with a hash of the ops alone.

**Fix.** A member stores 2.0's fingerprint. The sender's hash goes in the first answer's context, in the part that 2.0 reads and ignores, and is taken out when the record is read. Edges cannot go back, and are unchanged.

| not chosen | why not |
|---|---|
| Store the sender after the fingerprint | 2.0 refuses a record with bytes left over, and compares the whole fingerprint. |
| Store an empty fingerprint, which 2.0 takes to match any request | Another request would pass for the retry. |
| Mark the folder so that 2.0 refuses it | A member on which this release fails to start would have no way back, and its unsent edits no way out. |

**Test.** A scene went back, retried, upgraded again, and wrote with the context that 2.0 gave. It was deleted in 4.0, which does not go back to 2.0.

**Cost.** About 13 bytes in the record of each write that has a key. While it runs 2.0, a member has Known14 again, as it would anyway.
