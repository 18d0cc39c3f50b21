# Absence1: Tombstones take a store past 1.6 times its size

2027-01-08. Open. Found by [comparing running stores](../long-absence.md#a-running-store).

**How it shows.** A member is away. One edit in 20 deletes a key that is never written again, and as many add new keys. After 30 edits a record, the store is 2.1 times as large as with all present, and after 400 it is 11.7 times.
D57 promises 1.6. Nothing is lost, and every answer is right.

**Cause.** No tombstone may go until every member has it, or has expired. Each takes about 70 bytes with its entry in the queue for trimming, and 85 to 100 in a running store.

**The likely cure.** Drop tombstones without waiting, and have a returning member find deletes by comparing keys, as an expired one does. That changes what a context of a deleted key can say, and makes every long return a full comparison.

**Why it is not built yet.** It is a change to the causal core. Smaller tombstones only put the limit off: [the two that were tried](../long-absence.md#a-running-store) missed it even at 30 edits.

**Test.** `TestAnAbsenceCostsARunningStoreLittleUnderTurnover` is expected to fail. It first checks every live record.
