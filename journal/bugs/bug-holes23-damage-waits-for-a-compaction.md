# Holes23: a read that met damage waited for a compaction that lacked room

2027-01-06. Fixed. It came with the fix of [Holes19](bug-holes19-repair-during-a-compaction.md), and was never released.

**How it showed.** Found by an independent reader of that fix, and then shown in the simulation. The disk filled just as a compaction wrote the manifest. A listing came to a damaged block in a table that the compaction left alone, and hung with its sound keys until there was room.

The reader also feared that edits would not leave. In one trial they left all the same. A read that begins after a block has been lost passes over it, and never waited.

**Cause.** All damage was noted under the lock that a compaction holds during its install.

**Fix.** Only new damage in a table that is being replaced waits for that lock. No other can outdate the compaction.

**Tests.** `TestTheKeysBeforeNewDamageAreListedWhileACompactionWaitsForRoom` and `TestKnownDamageDoesNotWaitForACompactionsInstall`.

**Cost.** None of its own. What is left of Holes19's is a wait, which cannot be cancelled, for a block that fails after the compaction has read it. If its reader holds the write lock, edits wait too.
To refuse that read at once was not chosen, since callers that meet a hole count on the store to have it ([Holes20](bug-holes20-gap-with-no-hole.md)).
