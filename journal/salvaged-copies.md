# A salvaged edit's copy only carries it, under its own dot

2027-01-04. Replaced by [two copies](two-copies-of-own-edits.md).

In this entry, the *turn* is the replica's write lock.

**The problem.** An own edit that follows an unreadable one can never be delivered (R2), so salvage made it again under a new dot. Nothing tied the two.
A tablet that still held the context of its own write deleted the original, and the copy stayed. [Three fixes](salvage-waits-for-every-member.md#what-was-done-about-salvage)
had each changed when the copy is made, and none can help with a delete that comes afterwards.

| option | what came of it |
| --- | --- |
| make no copy | loses acknowledged edits that can still be read |
| fill the gap with empty edits, and deliver the rest as themselves | the least code. But it gives the lost dots a second meaning (R1). A backup or an expired member that holds the real ones would then differ for good, under an equal clock |
| record the pairs in the roster, and sweep the other name away by ordinary edits | built first, since it left the kernel and the formats alone. Last in `6a2452c`; see below |
| keep both versions, and hide one when reading | a read would need the record, the clock and the pending removals from one moment, so it would wait for the turn. Deleted values would stay on the disk. Not built |
| **the copy only carries the edit, which keeps its dot** (R12) | chosen. It changes the kernel and two formats, and deletes the sweeps |

## Why the sweeps went

A sweep comes after the fact, so a deleted value showed again until it ran, for up to 4 s. Each overwritten copy left its original as a pending removal
for good, and past 4,096 of those every state delta was a full resync. And an original that turned up cost each member a scan.

All three came from one value having two dots. Now a copy has its own dot only in logs and clocks. A record never holds it, so there is nothing to
widen, sweep or wait for. A replica need only know which dots its copies stand for, which is one entry for each stretch.

**Why equal clocks still mean equal data.** What a copy stands for is in the copy, so it is the same everywhere, and a clock fixes the set of edits that a replica
has had. Each is applied once. R4 and R7 never relied on an origin's order, only on a true answer to "have you had this dot?". Trimming is by a stable carrier,
and whoever covers that has had the tombstone (R11). Both slow models now make copies at random: of copies, overlapping, and racing their originals.

**Wrong guesses.** Keeping the pairs in the roster would have spared the batch's format. But that record can itself be lost in the next damage, and a copy of a copy would then
have one name here and another at an expired member. With the sweeps, letting the copy replace the original looked neat, but then a pending removal no longer showed that a client removed it.

An edit that merely replaces a missing one needs no copy. It is delivered as itself, with that dot marked unseen (R4).

| | with sweeps, `6a2452c` | with R12, `3e3f1cd` |
| --- | --- | --- |
| a replaced value shows again, in three stories that look 100 times a round | 2 | 0 |
| pending removals at a member after 5,000 copies are overwritten | 5,100 | 0 |
| an original turns up | shown twice; a scan and a delete at each member | raises the clock |
| delivering a peer's small edit, no salvage; median of 61 runs on one shared core | 1,167 ns | 1,172 ns |

That last was timed with only this change on top of `6a2452c`, and its quartiles are 3% either side. R12 alone gave 1,188 ns; reading one-byte numbers sooner paid for it. After a salvage, each edit also looks through the stretches.

## What is left

- A dot that was itself unreadable, and that a later edit replaced, is a pending removal for good. Nobody can know that no backup or expired member holds it. That grows with the damage, and no longer with the salvage.
- A write over a value that came as a copy does not wait for the copy (R3), so a member that has neither can show the value's grandparent beside it until they come. Waiting on the copy's dot would put
  that dot into edits, and it could be lost in its turn.
- Such a value keeps its ancestors, 16 at most, since no watermark covers its dot.
- Salvage still waited to hear from every member, which [hid acknowledged writes](bugs/bug-k3-recovered-edits-hidden.md).
- Copies made before format 5 lose their tie to their originals.
