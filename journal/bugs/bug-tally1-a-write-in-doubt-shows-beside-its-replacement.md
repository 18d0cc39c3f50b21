# Tally1: An edge shows a write in doubt beside its replacement

2027-01-09. Open. Found by the recorder, with `--faults all --seed 16059`, at 808161ee.

**How it showed.** An edge's home made its write, and damage stopped the edge's pull before the receipt came. A member's client replaced the write. Then every member lost the range with the edge's receipt, and that was given up. For 18 s the edge showed its write beside the replacement (B5), until the operator set aside the writes in doubt. Every member was right throughout.

**Cause.** An edge shows a write until a receipt says that it was made. After the give-up there is none.

**Why no cure is exact once nothing proves the write.** Take two histories. In one the write was made, replaced and trimmed. In the other its push never arrived, and the member's value was written with no context. Once the receipt is gone, the edge and every member have the same bytes in both. The first must hide the write (B5), and the second must show it (B3, B6). So the home has it wait for an operator (W27).
The edge could refuse those keys meanwhile, and would then give no wrong answer. The operator could still decide, from a member's values and the outbox's export. But one give-up would stop a crew's work on every key that it had touched.

**What has narrowed it.** The recorded write was not in doubt by itself: a later write of its stream was still in a record, which proves that all before it were made. A home looks for that only within one push, and the edge's first push, of 1 kB, ended before the proof.
An edge's pushes now grow behind a write in doubt, up to 1 MiB or what its line carries: `TestAWriteInDoubtIsProvedByALaterOneBeyondItsFirstPush`. It shows the write until that receipt comes. A tablet's pushes are as they were.

**What failed.** A trial refused reads of the keys that have a write in doubt. It gave no wrong answer once the home had said so. But it also refused writes that were never made, of which the edge has the only copy, until an operator came, and two tests of setting aside or remaking need those reads. Scans would have had to fail too, and the doubt to be stored, or a restart with no link would forget it. It was not kept.

**To avoid it.** After a give-up, settle the writes that an edge's status says are in doubt.

**Test.** `TestAnEdgeHidesAReplacedWriteWhoseReceiptWasGivenUp` is expected to fail. The recorder has no excuse for this, so a run with `loss` and edges can fail by it.
