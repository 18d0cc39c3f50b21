# Overlap an edit's cache misses, in a third try at its CPU

2027-01-05. In force.

**The problem.** After [encoding once](encode-once.md) and [waking less](fewer-wakeups.md), an edit took 0.93 times the CPU of `174ae7b`, against a target of 0.6.

**The outcome. The target is still missed, at 0.85.** What every edit costs has fallen, but that is well under half of the whole. The rest is paid for each client's request, sync and frame.

## Where the time went

By `perf`, with the kernel, before this entry. The first column is `depot-lab bench depot` with 3 million records, on a machine so busy that the stand-ins fell behind.
The second is a real member among 16 neighbours, with 417 edits a second of its own, and a slower core. No compaction fell in either. In a test of one replica it took 0.2 to 0.4 µs.

| | µs an edit, of 15.9 | % of a core, of 58 |
| --- | --- | --- |
| receiving, and decoding frames | 0.9 | 4.5 |
| delivering, with the memtable | 2.9 | 11.4 |
| relaying | 1.8 | 5.7 |
| writing the log; syncing it | 0.7; 2.0 | 4.1; 4.4 |
| flushing | 0.8 | 5.1 |
| its own clients, and a watch | 4.7 | 18.7 |
| the index of conflicts, the scheduler and the rest | 2.1 | 4 |

With a fifth of the rate and the same clients, the member still took 29% of its core. Nearly everything runs with cold caches: parsing a request takes 22 µs, against 3 in a loop.

## Kept

An edit looked in about a dozen tables, and waited for each in turn. These figures are from one replica that was given 50,000 edits a second, in frames of 32 from 16 decoders, and relayed them through 16 lanes.
It had no sockets and no clients. The variants ran side by side on a busy machine, so only those in one row can be compared.

| | | µs an edit, before → after |
| --- | --- | --- |
| The store takes in the clock, digests and trails of many frames at once | `be0dea2` | that part: 0.46 → 0.19 |
| With that: a frame's slots and a link's tables are prefetched, and a lane turns away other links' entries by a bit | `1bd2470` | the whole: 8.36 → 7.29; 7.88 → 6.99 |
| A flush orders thousands of keys at once, and not 16 | `a33fd11` | `BenchmarkMemtable/merge_in_slices`, six runs: 0.85 to 1.10 → 0.73 to 0.83 |
| Delivery makes no garbage for an edit's effect | `b71cef0` | delivering: 1.68 → 1.40; 1.78 → 1.58 |

Go has no prefetch outside its runtime, so `internal/prefetch` has a few lines of assembly for each of two processors. The arm64 ones have been assembled, and not run.
Plain reads had served in the memtable, but a read holds up all that follows it once the processor's window is full: with them, the same pass over a frame took 0.53 µs an edit, against 0.41.

`depot-lab bench depot --records 5000000 --memory 256MiB --sample 30 --duration 25s`, alternately, on 32 EPYC cores that ran nothing else:

| | `174ae7b` | `b71cef0` | must |
| --- | --- | --- | --- |
| µs an edit | 22.4; 21.5; 19.5 | 19.8; 18.3; 18.2 | **0.6 times: missed** |
| bytes written an edit | 466; 470; 485 | 424; 432; 426 | 450 |
| save p99 over a bare fsync's, ms | 13.7; 11.8; 10.6 | 14.5; 9.4; 11.2 | 20 |
| edit-to-everywhere p50, ms | 88; 87; 86 | 78; 76; 76 | |

For an average depot, with `--records 3000000 --memory 256MiB --own-rate 42 --serve=--linger=9ms --duration 25s`, `b71cef0` took 12.8, 11.0, 11.4 and 11.2 µs an edit.
With these four commits reverted it took 14.7, 12.8, 13.6 and 14.1, so they are worth up to 18%. In every pair the host took more time from the slower one, which may be a part of that.

## Lost

None of these was committed.

| | |
| --- | --- |
| Profile-guided compilation, from a real member's profile | 5.9 to 6.4 µs an edit, against 5.9 to 6.2. It has now gained nothing three times |
| Huge pages under the program's code, again | 89 to 98 µs an edit at a tenth of the rate, against 87 to 97 |
| Each key beside its first entry in the memtable | A flush took 0.81 µs an edit either way |
| A dictionary's shares that point at the next odds | A cold decoding fell from 48 µs to 41, and a warm one rose by a tenth. Prefetching gained encoding nothing |
| A flat table of a link's origins, without prefetching it | No faster than Go's map. It stayed because it can be prefetched, and a map cannot |

## Not built

A loop of C wrote 10 kB and synced, on ext4. These are its µs of CPU for each, in two runs.

| | | why not |
| --- | --- | --- |
| appending, as the log does | 268; 207 | |
| over blocks that were written before | 175; 157 | Writing zeros first adds the log's 152 bytes an edit, and passes the 450 allowed. In a recycled segment a torn write no longer reads as zeros, so it could not be told from damage |
| appending past the page cache | 176; 175 | Every replay of more than a few seconds would then read the disk |

- **Fewer syncs, and reading links only as each linger ends,** might each save 5 to 10% of `depot`. Both add to edit-to-everywhere, which matters more.
- **Our own HTTP loop** would save perhaps 5%, and [was given up](http-loop.md) on purpose.

**A wrong guess.** We expected one table for all that is kept of each origin to be the cure. Looking in maps was only 0.9 µs of 15.9, so we prefetched them and left them where they are.
