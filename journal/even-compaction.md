# Compact at an even rate

2027-01-04. In force, but [compactions are now rarer](cheaper-store.md).

In this entry, `deep` was a benchmark of one member with 40 million records, fed by two writers; a *chore* is a background task; a *book* of phrases is a compression dictionary, and a *learner* trains one; to *fold* is to merge a record's stored changes; *fresh* bytes are those flushed and not yet compacted.

**Problem.** In `deep` nothing was compacted for ten minutes, and then an edit cost 21.8 µs in the worst minute, against 15.2 once settled. Every depot takes
the same edits, so all had that minute together. Even when settled, a compaction took a third of a one-core member for half a minute and then nothing, and a
machine with three cores or more did not rest at all. The headline figure belongs to whichever machine is slowest at the moment.

**Why a burst.** After an import every partition has the same share of fresh bytes. When they reach the bound together, the first to be rewritten frees only
half of what it will once they take turns, so it takes twice the rate to hold the bound.

## The design

- **When.** A large tree starts at 25% fresh, and rewrites one partition each time that flushes have brought 115% of its size. That is the settled rate, so
  the partitions fall into turns without ever going faster. The bound, now 66%, is only a backstop. A tree of under eight memtables goes by the bound alone.
- **How fast.** A compaction is spread over nine tenths of the time in which the next will fall due, and a flush over half of a memtable's life, on any machine.
  Both go by how fast the last memtable filled. They hurry as they fall behind, and never rest more than 16 ms, so they end when edits do.
- **Everything long is a `signal.Chore`:** a millisecond of work, and a rest. That now covers replays, copying own edits out of the log, counting tombstones, and removing
  tables, log segments and snapshots. A reader that was the last to hold some removed tables used to close them all itself.

## Figures

A throwaway program drove one store on one core, at a twentieth of the size: 2 million records in zstd blocks, memtables of 7.5 MiB, and no trimming. Each lap is
250,000 edits. Each pair ran at once on the same core of a busy machine, once.

| µs an edit, by lap | 1 | 2 | 3 | 4 | 5 | 6 | 7 to 11 | bytes written, 7 to 11 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `7343b53` | 3.7 | 4.0 | 5.8 | 10.8 | 9.2 | 8.6 | 6.3 to 8.9, mean 8.1 | 308 |
| `e307bfc`: even | 3.4 | 7.4 | 8.0 | 8.8 | 8.2 | 8.9 | 8.6 to 9.4, mean 9.0 | 317 |
| `7343b53` again | 4.6 | 3.7 | 5.3 | 10.2 | 11.5 | 9.1 | 7.8 to 8.8, mean 8.2 | 314 |
| even, 16 KiB flush blocks, no allocation in folds | 3.9 | 6.4 | 7.0 | 7.5 | 9.5 | 9.3 | 8.0 to 10.5, mean 8.7 | 304 |

**Evenness is not free.** It cost 5 to 10% of the store's CPU there, we think because the caches go cold in each rest. And it starts sooner, which makes a run of 30 minutes look dearer.
Those runs gathered 105%; `40327b1` took that to 115%, and pays for it in disk. In `deep` the worst minute went from 21.8 µs to 17.1, and the settled cost from 15.2 to 15.9, one run each: see [the figures](results-before-version-1.md#deep-one-depot-at-full-size-for-30-minutes).

**Reads.** A store under 1 GiB now has blocks of 4 KiB. A read of 2 million records took 11.9 µs against 16.2, for a tenth more disk. A large store's went the other way, 43.5 against 39.8.

## Not built

[Books of phrases](table-dictionaries.md) have since replaced most of this zstd.
A third of the store's CPU is zstd writing the base, and only fewer rewrites make that cheaper. Coding each value once with a trained dictionary would let
compactions copy bytes. We estimate 11 µs an edit and 330 bytes, which still misses the aim for CPU, for a compressor of our own and dictionaries to train, keep and retire. Flushing
in zstd would, by arithmetic, save 75 bytes an edit and cost half a microsecond.

## Wrong guess

The first version met the limit on a partition's depth, 96, before its last partitions had had their first turn, and so had a burst after all. A test found it. The limit is 112.

That test later failed once in about 90 runs, since its set-up raced the tree's own first compaction. The rare partitions that this gave wrote 26% over the settled rate in one window, against a limit of 20, and
about as much under it in the window before. `ec6d1bc` removed the race and kept the limits, so **the test no longer meets that layout.**
