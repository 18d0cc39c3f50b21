# Shunt5: A later increment carries in that of a batch which is not sent again

2027-01-09. Open. Found by an independent tester, a model. It is what the fix of [Signal13](bug-signal13-a-save-set-aside-still-counts.md) leaves.

**How it showed.** A site incremented a counter before a backup, in a batch under two prefixes, and again afterwards. It lost one prefix, and every member was restored. The batch's increment counted, without its other writes (D8, D26).
An edge always does so, and does not export that increment. A tablet does if the later increment was unsent when the prefix went, and also lists the batch as set aside.

**Cause.** The later increment continues its stream's running sum. A pending save cannot be emptied.

**What failed.** Emptying the later spares at an edge lost their deletes: [Shunt4](bug-shunt4-later-writes-go-with-an-emptied-batch.md).

A second attempt was built in `Effect.Counts`. A home whose sum was behind the one that a write continued raised that stream's offset by the difference. This bug's test then passed, with a count of 11.
But the offset must bear the dropped increment's label, so it outranks every offset of the earlier ones. A client read 10 after the restore, and set the counter to 0 once the edge had sent again. The count stayed 11, where 1 was right: an acknowledged write was lost.
That is worse than the bug, so it was not kept. A cure needs a counter table that can leave out an increment in the middle of a sum, which is a new format.

**To avoid it.** Check a counter before you enter such a batch's increment again.

**Test.** `TestAnEdgeCountsNoIncrementOfABatchThatItDoesNotSendAgain` is expected to fail.
