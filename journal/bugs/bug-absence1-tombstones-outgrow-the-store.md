# Absence1: Tombstones take a store past 1.6 times its size

2027-01-08. Fixed. The promise was corrected, and the store is as large as it was. Found by [comparing running stores](../long-absence.md#a-running-store).

**How it shows.** A member is away. One edit in 20 deletes a key that is never written again, and as many add new keys. After 30 edits a record, the store is 2.1 times as large as with all present, and after 400 it is 11.7 times.
D57 promised 1.6. Nothing is lost, and every answer is right.

**Cause.** No tombstone may go until every member has it, or has expired. Each takes about 70 bytes with its entry in the queue for trimming, and 85 to 100 in a running store.

**Why no ratio can hold.** B15 keeps every tombstone while a member is away. Turnover adds them without limit, and the live records stay as many. [A second reader](../second-reading-of-no-cure.md) agreed, on the words of B15.

**Fix.** D57 is weaker: it now allows 50 bytes and twice the key's length for each key that is deleted meanwhile. The key is stored in the record and in the queue.

**Not chosen.** Dropping tombstones at once, and having a returning member compare keys, gives up B15 and makes every long return a full comparison. Smaller tombstones only put the limit off: [the two that were tried](../long-absence.md#a-running-store) missed it even at 30 edits.

**Test.** `TestAnAbsenceCostsARunningStoreLittleUnderTurnover` holds the store to the new bound. At 30 edits a record its peak is 2.05 times as large, and 1.20 without that allowance. The other mixes get none.
