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
