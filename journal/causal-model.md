# Keep a dot for each sibling, and one clock for the replica

2027-01-04. In force, but [headers](headers-and-ranges.md) have replaced ancestors and pending removals.

In this entry, to *fold* is to merge a record's stored changes.

**Problem.** Two crews edit one record at once, and neither edit may be lost; ordered edits must not look
concurrent. With 600 members and 40 million records, whatever a record spends on this is spent 24 billion times.

## Options

| | a record stores | why not |
| --- | --- | --- |
| last writer wins | a time | loses one of two concurrent edits |
| a version vector for each key | an entry for each member that ever wrote it | a hot record reaches 600 entries, about 6 kB beside a 250-byte value, and so does its context |
| a dotted version vector for each key | the same, and a dot for each sibling | no false siblings, and the same growth |
| **dots in the record, one clock for the replica** | a dot for each sibling | chosen |

These were reasoned, not built. An abstract model of the chosen rules ran 300,000 random schedules before any code
was written, with none wrong; the real code is held to the same invariant by the [simulation](../docs/testing.md#simulation).

The price is R2 and R3: each origin's edits must be delivered in order, and an edit must wait for what it replaces. In
return the clock is the whole summary of a replica, so finding a gap needs no scan and no Merkle tree.

## Choices within it

**An origin is 64 bits: 24 of member and 40 of chance.** With the member inside, a dot says which tree it follows and
whose name to show, with no table to replicate. A start never draws an origin that its disk has seen, so only a wiped
disk can collide, with a chance of 2^-40 for each run it has forgotten.

**A change is `(add these versions, remove those dots)`,** and composing changes is associative because a dot is added
only once. That lets the store fold them at any time, and an edit be applied without a read.

**A removed dot that a fold does not find must be kept,** since an older operand may hold it. Two concurrent edits remove
the same dot, so one removal is always left over, and Pebble never tells a merger that it has reached the bottom of a
key that has no base value. That would leak 11 bytes for each conflict for ever. The merger therefore names records
with many leftovers, or a long chain, and the replica rewrites them whole. [Our own tree](own-tree.md) does say when a fold
has reached the bottom, so now only long chains are named.

**Ancestors stop at the accepting replica.** Other replicas keep only the dots that the edit itself replaced. The
first description of the protocol implied more, and the outside check held us to it: in four of its first six runs a
value showed beside its own great-grandchild, at a cut-off replica. Nothing was lost, and the siblings merged on
reconnection. Inheriting ancestors while folding would fix that with no bytes on the wire, but with the watermark
stalled every record would grow towards 176 bytes of dots, beside about 135 on disk now. We kept the design, corrected
the description, and the check's rule was replaced by one that matches it ([the outside check](outside-check.md)).
