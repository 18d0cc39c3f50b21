# Make every decision about edges at the member

2027-01-08. In force.

An edge is written twice, in Go and for browsers, so each rule that it holds costs double. A parent has one core, and crews of its own.

## Choices

The alternatives here were reasoned about, and not built.

| first design | built | why |
| --- | --- | --- |
| the edge gets the watermark | the parent says which labels are stable | a watermark of 600 members is 7 kB |
| the edge asks whether edits are lost | the parent asks, along the routes | an edge reaches only its parents |
| hashes in pages of keys | one list in any order, answered by a bitmap | browsers order keys differently |
| one snapshot for a comparison | one for each page, and the log replayed over them | a snapshot pins memtables, and a fill takes five minutes |
| the edge sends running sums | the home adds the increment | one field less to check |
| the remover is the heir | the lowest ID is, after hearing from all | nothing to record, and no rivals |
| a label is a new field | it is part of the author | no encoding changed |
| the parent reads each changed record | it forwards the edit | 25,000 reads a second would not fit |

## What the checks found

An oracle that knows only which values and increments each write had seen passed 360 histories, with lost and restored disks at both ends.
Recorded runs then found what those histories lack.

- **A give-up took receipts.** Streams waited for good, and an increment counted twice. A give-up now keeps the receipts in its log, and the edge keeps those that it had seen.
- **A home's backup brought back a making that had been called lost.** The edge now names each making that it has seen, and the next one bans it.
- **A machine that was resumed with frozen clocks reused labels.** A receipt now has a hash of its stream. One hash cannot show where two lives parted, so writes that were unsent in the snapshot are made twice.

A making that the edge never saw is still open. After a give-up it can be undecidable: a value that was made, deleted and trimmed leaves the same records as one that was never made.
For a restored backup it is not. A ban by label would cure it, but the kernel would have to tell one making from another, and keep that ban for good.

## Figures

`bench edges` as it stands, once, at 42205c83: a fill of 319 s, 101.8 bytes for a change, 92.3 for a record, 599 ms from edge to edge, 91 MiB, and a return of 1.09 times.
Hashes take 8 bytes a record, so by arithmetic a return misses 1.3 times if under three records in ten have changed.

Each edge below has about 500 changes a second. Fifty at 6,250 edits a second overlap four times, and so share their decoding. All but the last two rows ran on a busy machine.

| edges | edits a second | code | parent's core for edges | crews' p99 save, without | with |
| --- | --- | --- | --- | --- | --- |
| 50 | 6,250 | all pulls woken together (0c9d1fb7) | 17.0% | 15 ms | 54 ms |
| 50 | 6,250 | pauses between pieces of work (ee77228b) | 41.2% | 12 ms | 28 ms |
| 50 | 6,250 | the same, with a fifth of the records | 18.1% | 9 ms | 27 ms |
| 10 | 2,000 | the oldest pull catches up first (d02b7967) | 8.7% | 9 ms | 10 ms |
| 10 | 5,000 | a sync is not charged as work | 4.0% | 26 ms | 34 ms |
| 10 | 25,000 | 3c4ae33e | 13.6% | 14 ms | 33 ms |
| 10 | 25,000 | 3c4ae33e | 12.9% | 15 ms | 20 ms |

Many edges that filled at once were slow. At d02b7967 and 6,250 edits a second, ten took 33 s, and no run of fifty finished.
[The cause, its cure and the later figures](edge-pulls.md) have an entry of their own, and so has [a return without hashes](edge-returns.md).

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

An [edge](../docs/edges.md) has no origin, and is in no clock, roster or watermark. [The edge protocol](../internal/edge/wire/README.md) has its side. These are the member's.

- **Only a stream's home makes its operations,** each in one batch with the stream's *receipt*, which is a replicated record of the last number made.
  The home judges only syntax and prefixes, and cuts exactly the versions that the operation names.
- **A version from an edge carries its label** beside its author, and its increments go to a running sum that is keyed by its stream. So an operation that is
  lost with its home's disk, and made again, is still replaced by its successors and still counts once. An increment also leaves a tombstone, by which state deltas find it.
- **Only the disk under which a stream began gives an operation its *first making*.** Any other disk of the home, and any heir, gives it a *remaking*, since a lost one may turn up.
- **A first making bans its remakings, until it is stable.** Contexts carry that ban like any other, so a write that has seen the first replaces a remaking too.
  That of a partial read names labels instead, which its write bans only at a replica that lacks those makings.
- **A write that has seen a remaking bans its label** within its scope, for good, and so replaces every other making.
- **A remaking leaves a note of its keys, and no replica shows one that is needless:** one whose receipt shows the first making, or that has a rival with a lower dot. While its receipt or note is damaged, reads of its keys are refused.
  Each replica empties those for itself, in the step that brings the note or the receipt. That covers one which turns up after the first's ban has been trimmed. The home then drops it.
- **An operation is *in doubt* if its stream's receipt was given up after it was written.** It counts as made if a record has its label or a later one, and as unmade if it would
  count an increment or remove a part. Otherwise it waits for the operator, unless it only removes.
- **An operation waits** for its edge's clock, and for the receipts of the labels that it follows or replaces. If it is made without one, it bans that label.
- **Only a member that has all its own edits (R16) may say that some are lost.** One that is behind an edge for two seconds asks their member, along the routes.
- **The member with the lowest ID is the *heir* of every removed one,** and answers for its streams and its edits. After each removal it first waits until every other
  member has its roster, and it has all their edits. An earlier heir has then stopped, and no surviving receipt is missing.
- **A salvage only lists a key that has a write from an edge which the cluster lacks.** The edge sends that again.
  Its copy of any other version has a label that is made from the lost dot. An edge's write that replaces a lost version bans that label too.

A parent reads its log once for all its edges, five times a second, and keeps the last ten minutes of it. A comparison reads each page of keys from a brief
snapshot of its own, and then replays the log over the pages, so a slow line pins no memory.
