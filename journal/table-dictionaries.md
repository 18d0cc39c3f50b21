# Compress tables with learned dictionaries

2027-01-04. Replaced by [encoding each value once](encode-once.md), which keeps the phrase coder.

In this entry, `deep` was a benchmark of one member with 40 million records, fed by two writers; a *book* of phrases is a compression dictionary, and a *learner* trains one.

**Problem.** Compaction took an edit in `deep` from 9 µs to 16. In a profile of a store alone, 55% of its CPU was in zstd and S2, and under 5% in the merge's heap.
A block holds some sixty records, and zstd learns their field names, words and digits anew in each one, every time that it is rewritten.

## Options

Blocks of 16 KiB, of the workload's records with dots from 600 origins, on one Intel core with warm caches.

| | bytes a record | µs to pack one | to unpack |
| --- | --- | --- | --- |
| S2, as flushes were | 153 | 0.48 | about 0.25 |
| zstd, as the base was | 114 | 1.5 | about 0.45 |
| **4,096 learned phrases, twelve bits each** | 99 | 0.51 | 0.11 |

The idea is FSST's, with wider codes and longer phrases. A short search found no such library for Go. We did not build the others, for this arithmetic:

- **Copying coded values through a compaction,** as [we had thought of](even-compaction.md#not-built). Only about a third of the base is untouched when its turn comes, so it saves 0.2 µs more, and every book would have to outlive its tables.
- **Values in files of their own.** Within the limit on disk, cleaning them packs each value about 1.45 times, and compaction packed it 1.33 times.
- **Spending the disk that was saved** on rarer compactions: 0.2 µs, and values that no book suits would pay for it too.

## The design

`internal/storage/dict` and `table/packing.go`, landed in `7af7fcd`. Only stores of 1 GiB or more use it.

- **A learner reads about one block in 250.** Each draft keeps the phrases, and pairs of phrases, that covered the most bytes. It becomes the book if it does 3% better on text that it has not seen.
  The first is ready after some 3 MB, so a restart just learns again.
- **Each table carries its book,** about 30 KiB, so there is none to keep or retire. Equal books are one in memory.
- **A book has to win.** About every 32nd block is also packed the old way, and so is any whose codes are a quarter longer than at that trial. If phrases are over 5% worse at a trial, the old way is used until the next.
  Blocks over 64 KiB, and flushes of under 512 KiB a table, never use a book.

## Figures

A throwaway program drove one store on one core, without rests: 12 million records, memtables of 48 MB, and 24 million updates, of which the second half count.
The six runs were made at once. New is `152ce0f`'s store, and old is `6de30d3`.

| | old | new |
| --- | --- | --- |
| µs an edit | 5.69; 5.91; 5.77 | 3.94; 4.19; 4.04 |
| bytes written an edit | 295 to 297 | 237 |
| disk, over the compressed size | 2.49; 2.51; 2.49 | 2.25; 2.27; 2.29 |
| a scan, µs a record | 1.06; 1.09; 1.14 | 0.68; 0.65; 0.64 |
| a read, µs | 45; 43; 44 | 24; 24; 25 |
| heap of the opened store, MB | 18.1 to 18.7 | 19.5 to 19.9 |
| values cut from Go source, 8 million, one run: µs an edit; bytes | 6.64; 385 | 4.49; 318 |
| random values, likewise | 2.89; 429 | **2.97**; 429 |

The old disk figure is above `deep`'s, since here every record has a dot and a time of its own from the start.

`depot-lab bench deep --members 2 --records 13000000 --rate 15000 --duration 7m --memory 400MiB --seed 1`, two runs each, one after another, on six cores with 9 to 11 busy in the machine.
New is `6de30d3` with the change of `7af7fcd`.

| | old | new |
| --- | --- | --- |
| µs an edit before compaction | 10.2; 10.9 | **10.7**; 10.9 |
| in two minutes near the end | 17.9; 17.0 | 13.0; 13.6 |
| over the run | 14.4; 14.3 | 12.0; 12.2 |
| bytes written an edit | 371; 371 | 298; 300 |
| disk, over the compressed size | 2.01; 2.01 | 1.79; 1.80 |
| read p99, ms | 6.2; 5.7 | 3.9; 4.3 |
| resident, MiB | 422; 419 | 420; 420 |

**The aim of 10 µs is still missed,** and at the full size, on a busier machine, [no gain in CPU showed](results-before-version-1.md#deep-one-depot-at-full-size-for-30-minutes).

## What it costs

A flush is no cheaper, and perhaps a few percent dearer. The learner stops its writer for 3 to 4 ms to make a draft: eight times after a start, and then once in 130 MB.
Flushes are smaller, so by arithmetic about a quarter more of them gather, each with its files and filter. The store's format is now 4, which older binaries refuse.
All these figures are from one Intel machine. On real one-core machines, [whose caches are cold](link-dictionaries.md), a flush spends about 1.7 times as long packing as with S2 (2.2 on the six fullest), and a read 0.4 times as long unpacking.

## One chooser

Tables and links each had their own trials. Values that kept changing between wordy and self-repeating ones fooled both: a reviewer's made tables 16 to 28% larger, and link traffic up to 43%.
A book packs the two kinds at one ratio, so only the other packing can tell them apart. Packing everything both ways would give back the time that the book saves.

Since `f2a3290` both use `phrase.Chooser`. Its trials come at uneven intervals. If one finds that a text which would have passed loses by over 15%, everything is packed both ways until 64 trials have gone by without another.
That wariness is the learner's, since a small table ends after a trial or two. Bytes against no book, in the tests' data (not the reviewer's):

| | before | after |
| --- | --- | --- |
| zstd tables, in runs of 1, 4, 16 and 50 blocks | 1.05, 1.12, 1.14, 1.01 | 0.96, 0.88, 0.86, 0.84 |
| S2 tables, likewise | 0.80, 0.89, 0.91, 0.78 | 0.74, 0.74, 0.77, 0.67 |
| a link, every other frame | 0.83 | 0.73 |

Such data now pays for both packings. The workload's records made it wary once, in over 100 million that a store packed, and never in 8 million edits on a link. There, frames of 1 to 4 edits took 3% fewer bytes, and larger ones the same.
All took the same time. The smallest were slower in the first five runs (medians of 1.01 µs an edit and 0.78), but in eight more pairs on one core both had 0.78.

Stores in tests are far under 1 GiB, so `TestTablesWithBooksOutliveCrashes` lowers that threshold. The simulation still never makes a book in a store.

## What lost

- **One lane.** Each phrase's length says where the next starts, so the processor waits: 1.14 µs a record, against 0.68 with two lanes and 0.63 with four. Eight gave 2% more.
- **A book in every flush.** With tables of about 100 KB, an edit wrote 357 bytes against the old 309. Hence the 512 KiB.
- **Phrases kept in the hash slots** were 6% quicker, in tables six times the size.
- **A heap that sinks to the bottom and climbs back** makes fewer comparisons, but took 4.1 s against 3.1.

Fetching the whole of a flush's next values ahead saved about 0.07 µs an edit in the profile, which is under the noise of the totals. It stayed, in `152ce0f`.
