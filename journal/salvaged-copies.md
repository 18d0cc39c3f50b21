# A salvaged edit and its copy

**The problem.** An own edit that follows an unreadable one can never be delivered (R2), so salvage made it again under a new dot. Nothing tied the two.
A tablet that still held the context of its own write deleted the original, and the copy stayed. [Three fixes](independent-review.md#what-was-done-about-salvage)
had each changed when the copy is made, and none can help with a delete that comes afterwards.

| option | why not |
| --- | --- |
| make no copy | loses acknowledged edits that can still be read |
| fill the gap with empty edits, and deliver the rest as themselves | the least code, and the one we wanted. But it gives the lost dots a second meaning (R1). A backup or an expired member that holds the real ones would then differ for good, under an equal clock |
| teach the kernel that two dots are one version | a state delta must then carry the pairs and settle them, or equal clocks again hide unequal data. New formats on disk and on the wire, for a rare event |
| **record the pairs in the roster, and remove the other name by ordinary edits** | chosen. It adds code, but the kernel and its invariant are untouched, so a mistake here cannot make replicas differ |

Each unbroken stretch of copies gets a fresh origin, whose first edit is the record. So the record is one line however many are copied, and no copy arrives before it.
Copies no longer go through the write path, which lost its special cases. The record also tells a later pass what has been copied; receipts did that, for ten minutes only.

An edit that merely replaces a missing one needs no copy. It is delivered as itself, with that dot marked unseen (R4).

**Wrong guesses.** Letting the copy replace the original looked neat, but then a pending removal no longer shows that a client removed it.
Deleting the copy as soon as the original turns up could leave a third replica with neither, so that waits until the original is stable.

**The cost.** Overwriting a copy leaves a pending removal of its original for good. Past 4,096 of those, every state delta is a full resync.
An original that turns up costs each member one scan. A cluster with no copies pays one test of an empty map for each write.

All four new stories failed before the change.
