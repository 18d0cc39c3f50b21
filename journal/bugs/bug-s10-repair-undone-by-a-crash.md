# S10: a repair that a crash undoes drops a value

2027-01-05. Fixed. Found by an independent review of storage in release 1.0.

**How it showed.** A block was repaired from a peer while two flushes were queued, and the member stopped before the repair's own flush. After the second repair it had equal clocks, no condition and one value too few, and a refill spread that.

**Cause.** A flush writes a busy key whole, unless the key is in a hole. It asked only about open holes. One that had been mended in a later memtable was still in the tables that the flush read, so the key was written whole without the lost block's versions. A backdated repair trusts a whole entry.

**Fix.** A flush counts a mended hole as a hole until the mend is durable.

**Test.** `TestAFlushFromBeforeAMendLeavesTheChangesToItsKeysAsChanges`. **Cost:** none.
