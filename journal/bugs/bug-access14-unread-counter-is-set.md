# Access14: A token without read set a counter below its minimum

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** It set a count to 2, with a context that had not seen a draw of 5. The count was -3 under `minimum: 0`.

**Cause.** So that no refusal would give the count away, the value was checked without the unseen increments.

**Fix.** If there are any, they count as if they had no end, in either direction, as such a token's `$inc` does. The answer depends on no amount.

**Test.** `TestAWriterWhoMayNotReadCannotSetACountPastItsBound`.

**Cost.** Such a token cannot set a bounded count that others have changed since its context, and learns that they have.

**Rejected.** Answering 428 under any schema. The token cannot read, so it could never again set even a count that has no bound.
