# Replace Pebble with an LSM tree of our own

2027-01-04. In force. Its codecs were replaced by [encoding each value once](encode-once.md).

In this entry, `deep` was a benchmark of one member with 40 million records, fed by two writers; a *strand* is a sorted run of keys; to *fold* is to merge a record's stored changes.

**Problem.** On Pebble, with [blind merges](storage-layout.md), a member spent 23 to 27 µs an edit once trimming and compaction ran, against a
limit of 20, and wrote 928 bytes. A profile at 40 million records, before any compaction, put 30% of the member in the memtable's skip list and
19% in the read for each trimmed tombstone. Compaction then came on top.

**Why not tune it.** What makes compaction cheap is to let many flushes pile up before the base is rewritten. Pebble opens an iterator on each
of those tables for every read, so depth is paid for in reads, and its level 0 starts compacting at half the depth that we had asked for. Its
skip list has no setting. And its merger cannot drop an empty record safely, which is why trimming had to read. We did not try a tuned Pebble with
a compaction schedule of our own; the skip list alone was 5 µs of the 10 that we aim at. The layout with no tree has no key order, and so no scans
and no state deltas.

## The design

`internal/storage/lsm` and `internal/storage/sstable`, landed in `d5138e8`. Pebble's last commit is its parent. We still use Pebble's `vfs`.

- **The memtable is a hash table,** whose keys are sorted 4,096 at a time. A flush or a scan merges those strands.
- **The keys are cut into 16 to 32 partitions,** each a base under a stack of flushes. A partition is rewritten only when the stacks of all
  pass 55% of their bases, and the one with the highest share goes first. So they take turns, the work is even, and the disk stays level.
  Splitting and joining partitions rewrites nothing.
- **Every index and filter is in memory, and there is no block cache.** A read asks up to 96 filters, at one cache miss each, and unpacks one
  block for the base and one for each change since. A flush writes a hot key whole, so that it is not in every table.
- **A fold knows when it has reached the bottom.** It drops leftover removals, empty records and the ancestors of stable versions. So a tombstone
  is trimmed by one more blind change.
- **The clock is in the manifest,** which is one file, replaced whole. Any error in the background stops the store.

## Figures

A throwaway program drove one replica on one core, with no network: 40 million records, 25,000 edits a second from 600 origins, the workload's mix, and
100 reads a second. Three runs of each, of 320 s, all at once on a shared machine. The program's own CPU is subtracted.

| | Pebble, `eff62ef` | the tree, `8dbccbf` |
| --- | --- | --- |
| µs an edit in the first 80 s, when neither compacts | 11.2; 11.7; 10.9 | 6.0; 5.9; 5.8 |
| in the last 80 s, when **only Pebble has begun to** | 25.1; 24.4; 24.0 | 5.9; 5.8; 5.5 |
| p99 until 250 edits are applied, in those, ms | 8.9; 10.5; 11.8 | 2.9; 2.9; 2.9 |
| the longest in the run, ms | 39; 34; 37 | 21; 21; 36 |
| a read's median, in the last 80 s, µs | 171; 157; 150 | 76; 72; 68 |
| the first records on disk, MB | 5,540 | about 3,700 |

The tree's compactions begin after about ten minutes, and add 5 µs an edit once they have settled.

**The codec.** Blocks of the workload's records with their dots, one run on a shared machine. The limit of 2.5 is 185 bytes a record.

| | bytes a record | µs a record, in and out | µs to unpack a block |
| --- | --- | --- | --- |
| S2, 4 KiB | 166 | 0.6 | 2.5 |
| **S2, 8 KiB: flushes, and stores under 1 GiB** | 154 | 0.7 | 5.5 |
| S2, 16 KiB | 145 | 0.7 | 12 |
| MinLZ, 8 KiB | 149 | 0.7 | 6 |
| S2 and then Huffman, 8 KiB | 133 | 1.6 | 15 |
| zstd, 8 KiB | 113 | 2.1 | 14 |
| **zstd, 16 KiB: the base of a larger store** | 105 | 2.9 | 34 |

What the base leaves of the 185 bytes is the room for flushes to pile up. By arithmetic, an S2 base would be rewritten about twice as often, for
somewhat less CPU, some 400 more bytes written an edit, and a worse fit in a small machine's page cache. We did not run that.

`deep` is in [the figures](results-before-version-1.md#deep-one-depot-at-full-size-for-30-minutes). It met every limit, at 14.5 µs, and missed both aims.
`745701b` took the share from 45 to 55% and the dense blocks from 8 to 16 KiB, for fewer and cheaper compactions and slower reads. `deep` went from 15.6 µs and 440 bytes
to 14.5 and 413, but that is one run each, and huge pages came between them too.

## On one core

A read that misses the page cache used to hold the only processor until Go's monitor noticed. It now asks first with `RWF_NOWAIT`, and hands the
processor on before it waits. The log's entries in memory were one slice, copied whole as it grew, and are now in chunks. A pass over the trimming
queue took some 16 ms each second with 600 origins, and now runs every few seconds, in turns of 512. Removed tables are closed a few at a time.
We did not measure these apart, and the first not at all: the machine at hand caches the whole store.

## Wrong guesses

- **Dropping ancestors by the watermark in memory** looked harmless, since stability is a fact. But a compaction can outlive that watermark in a
  crash, which breaks R10. A second reader found it in `f4f0700`; since `a067ace` folds go by the watermark on the disk.
- **Reading ahead in a flush,** so that its cache misses would overlap, gained nothing: 4.56 s against 4.65. The same for inserts took them from
  2.05 s to 1.43, and stayed.
- **A compaction costs about 4 µs a record in a member,** where the codec's loop had promised 2.5.

## What is still dear

This is as of `8dbccbf`. [Compaction has since been made even](even-compaction.md), with other numbers than those above, and [cheaper](table-dictionaries.md).

Compaction is 5 to 11 µs an edit, and two thirds of that is zstd. It is dearest in its first round, when no partition has yet
gathered its full share. Compressing each value once, with a dictionary, would let compactions copy bytes; we estimate 4 µs saved, for more bytes
written and a dictionary to train and replace. A read of a large store takes about 70 µs with cold caches, mostly in zstd. Indexes and filters grow
with the records, whatever `--memory` says: we estimate 60 MiB at 40 million. A store of the first format is refused, not converted.
