# Encode each value once, at its origin

2027-01-05. In force.

**The problem.** In profiles of 600 real members, 42% of an edit's CPU was compression. Each replica packed or unpacked the same value about five times:
for its links, in a flush, and in compaction. The target was 0.6 times the CPU of `00cc468`, within 130 wire bytes an edit.

**The decision.** The origin encodes a value against a dictionary that the cluster has learned. Links, logs, tables and state deltas copy those bytes, and only a read decodes them.
Keys and headers are coded against their neighbours on a link. [The protocol](../docs/protocol.md#storage) has the rules.

**The outcome. The CPU target is missed: 0.88 times, not 0.6.** An edit takes 77 to 79 wire bytes where it took 110. We keep the design for those bytes, which are what a returning
depot waits for, and because one coder replaces the two that had to be chosen between on every link and in every table.

## The codec

A library would have been better than our own coder, had it served. `BenchmarkCodecs` trains each on 1 MiB of values, and encodes others, one at a time:

    go test ./internal/lab/records -run - -bench Codecs -values generated     # or random, or a file of JSON lines

The real JSON is the shapes of 100 to 600 bytes in botocore 1.34.22 (44,268 lines), and emojibase-data 18.0.0 in all its languages, without skins (54,824).
Each value also has the lab's name for its write. zstd is klauspost/compress 1.20.5, with a dictionary of 64 KiB from its own trainer.
Times are medians of three runs on a busy machine. Cold means that 64 MiB were written before each call.

| | the workload's | botocore | emojibase | random |
| --- | --- | --- | --- | --- |
| raw bytes | 252 | 310 | 214 | 249 |
| **ours** | **52** | **51** | **43** | 243 |
| zstd at its fastest; at its third level | 108; 107 | 107; 102 | 95; 92 | 259; 259 |
| ours, µs to encode / decode | 4.0 / 1.9 | 5.1 / 2.2 | 3.9 / 1.6 | 18 / 7.1 |
| zstd at its fastest, likewise | 6.4 / 1.5 | 6.4 / 1.5 | 8.5 / 1.2 | 5.0 / 0.4 |
| ours, cold | 47 / 36 | 46 / 34 | 40 / 32 | 184 / 91 |
| zstd, cold | 42 / 21 | 41 / 20 | 47 / 16 | 32 / 8 |

Ours takes half the bytes on all three kinds of JSON, so it stays. With zstd an edit would take about 133 wire bytes. About ten of zstd's bytes are its frame's header, which could be
stripped; the C library's trainer was not tried. The earlier coder, with twelve bits for each phrase and no odds, gave 92 bytes for the workload's values in 0.7 / 0.1 µs.

## Old against new

`174ae7b` stands for `00cc468`: it has the same protocol and store, and the `depot` benchmark. It still serves with [our own HTTP loop](http-loop.md), which is cheaper than net/http. Each pair ran alternately, three times, on 32 EPYC cores
that ran nothing else. **The full 40 million records were not run,** since six such runs take two hours. The largest has a quarter of the records and of the memory.

`depot-lab bench depot --records 10000000 --memory 256MiB --duration 30s`, after two minutes of load. New is `364fb35`. The host took time from the first old run and the last new one.

| | old | new | must |
| --- | --- | --- | --- |
| µs an edit | 23.8; 20.6; 21.1 | 18.6; 18.0; 20.5 | **0.6 times: missed** |
| wire bytes an edit | 110; 110; 110 | 79; 77; 78 | 130 |
| bytes written an edit | 417; 419; 433 | 439; 400; 429 | 450 |
| save p99 over a bare fsync's, ms | 20.5; 18.2; 8.7 | 7.0; 8.8; 19.6 | 20 |
| read p99, ms | 11.0; 7.5; 5.8 | 4.2; 4.9; 11.6 | 20 |
| resident, MiB | 280; 280; 280 | 274; 276; 280 | |
| data folder, GiB | 1.75; 1.74; 1.77 | 1.71; 1.70; 1.66 | |
| ready after SIGKILL, s | 0.8; 0.7; 0.7 | 0.7; 1.1; 1.2 | 30 |
| edit-to-everywhere p99, ms | 104; 109; 99 | 84; 90; 130 | |
| a digest of every replica, s | 34; 32; 34 | **76; 76; 93** | |

Smaller runs, in µs an edit:

| flags | new is | old | new | ratio |
| --- | --- | --- | --- | --- |
| `--members 4 --records 2000000 --memory 64MiB --settle 0.2 --duration 12s` | `6fbd71c` | 21.8; 20.0; 20.0 | 18.3; 17.4; 16.6 | 0.87 |
| `--records 1000000 --memory 64MiB --duration 10s --serve=--linger=9ms` | `fc5e2cd` | 21.3; 23.7; 21.9 | 19.1; 18.3; 18.4 | 0.84 |
| the same with `--own-rate 42`, an average depot's | `fc5e2cd` | 18.7; 17.2; 17.3 | 13.5; 13.5; 12.4 | 0.78 |

In the first, the new code wrote 441, 459 and 444 bytes an edit, and the old 458 to 475. Its edit-to-everywhere p99 was 7.6 to 9.8 s there, against 0.3 to 3.1: two stand-ins, at over six cores each, seem not to have kept up.
In the other two it was 0.7 to 4.9 s against 0.1, with saves of up to 25 ms over a fsync and reads of up to 29. [A second look](fewer-wakeups.md#against-174ae7b) puts that down to the stand-ins, and to `--memory 64MiB`.
The machine had 25 cores busy where it had 22, and the busiest stand-in stood at three cores, so the stand-ins may again be what is slow.

Wire bytes for other values, one run each, with `--members 3 --records 200000 --memory 64MiB --rate 4000 --settle 0 --warmup 10s --duration 15s`. New is `c3eae57`.
A file's lines are drawn with replacement, so some were in the dictionary's sample.

| | raw key and value | old | new |
| --- | --- | --- | --- |
| the workload's | 274 | | 75 |
| the same as documents | 274 | | 62 |
| botocore | 330 | 124 | 81 |
| emojibase | 238 | 101 | 67 |
| random | 271 | 254 | 256 |

Documents against plain values, alternately, at `5983148`, with `--records 300000 --memory 64MiB --settle 0 --warmup 10s --duration 8s`. The stand-ins fell behind, by 10 s with documents and by up to 2 without, so these are rough.

| | plain | documents | must |
| --- | --- | --- | --- |
| µs an edit | 22.3; 19.0; 20.8 | 33.2; 32.5; 26.9 | **1.5 times: missed, at 1.56** |
| store, MiB | 48; 50; 48 | 64; 64; 60 | 1.5 times |
| wire bytes an edit | 75; 74; 74 | 69; 69; 71 | no more |
| bytes written an edit | 450; 434; 449 | 451; 451; 483 | |
| save p99 over a bare fsync's, ms | 20; 14; 15 | 31; 29; 18 | |

Three runs with a million documents gave no figures: we stopped each after 70 s, during its last check. A digest of documents takes four times as long as one of plain values.

`depot-lab bench small` has 27 to 29 MiB resident at the start and 40 to 41 after its load, in four runs. One run of `174ae7b` had 159 and 201.

## Why the CPU fell so little

A trial had taken 42 to 49% off, and we expected the same. But compression was 42% of a core that also served few clients, and `depot` gives its member 300 edits a second of its own.
By the last two rows of smaller runs, those cost both versions 5 to 6 µs, which no codec can save. A profile of the new code at 25,000 edits a second, on a busy machine, is flat:

| | share |
| --- | --- |
| its own clients: HTTP, reads and writes | 36%, of which 7 points are encoding and decoding |
| receiving and applying | 21% |
| the log | 14%, of which 10 points are syncs |
| flushes (this run had no compaction) | 11% |
| relaying | 11% |
| the scheduler | 5% |

The member wakes over a thousand times a second, each time with cold caches, which make the coder ten times slower than in a loop. Go's monitor thread, which each waking rouses, takes another 6%.

- **Reading the dictionary's lines ahead,** so that their misses overlap, gained nothing: a cold encoding took 60 to 82 µs, against 59 to 93. It was not kept.
- **A longer linger** would save wakings, but is paid for in edit-to-everywhere, which matters more.
- **Not built:** a relayed batch is parsed three times, and once would save perhaps 4%. No such tuning adds up to the 30% that is missing.

## What got worse

- **Whatever reads every value.** Scans and exports decode each value alone, and were not timed. So did a digest, which took 2.3 times as long for it.
  It now hashes the envelopes, which are the same bytes everywhere, and checks only that their dictionaries are there: 4 million records took 3.7 s on one core of a busy machine, against 18.5.
  Documents are still merged for it, because each replica rewrites their patches when it likes.
- **Filling a replica in the lab** encodes every value, and took three times as long. Finding a phrase's share in a hash table, and not by a binary search, cut a million records from 5.7 or 5.9 s to between 4.0 and 4.3,
  for 320 kB more beside the dictionary in use. Choosing the longest phrase without branches lost half of that gain, and was not kept.
- **A member that makes thousands of edits a second** pays for encoding each, and decoding what it read. In the first small run the busiest stand-in took 630% of a core where it took 500%.
- **Random values** wrote 870 bytes an edit against 685, in the one small run above. Their dictionary saves 2%, and is the slowest to use.

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

A value is encoded once, by the member that accepts it, into an **envelope**: the shortest of the value itself, its codes under a dictionary, and zstd.
Logs, links, tables, state deltas and backups carry those bytes untouched, and only a read decodes them. An envelope is at most one byte longer than its value.
It declares the value's length, and an edit that declares more than 1 MiB is neither logged nor relayed. A value that does not decode to its length
[costs only its key](../docs/api.md#errors).

- **R18. A replica never holds a value without its dictionary.** A dictionary is a permanent record under a reserved key, named by its hash, and is never deleted.
  It is declared by one edit under an origin of its own, and every batch that uses it depends on that edit (R3). So whatever brings a value, a link, a state delta
  or a backup, has brought its dictionary. A member also copies a dictionary to a file before it encodes with it. It writes a damaged file again from the record
  or from memory, and declares a lost record again from the file. An edit that is recovered from a damaged log then depends on the new declaration. If both copies are lost, the edit stays where it is until a peer has supplied one.
  If a range that was given up held one, a [salvage](../docs/protocol.md#salvage) declares it again from any folder. Failing that, it lists and removes the values that need it.

**One member trains:** the one with the lowest ID among those in reach, if those are at least half of the cluster. It samples 1 MiB of the values that it delivers, trains a dictionary
on most of them, and declares that if it makes the rest 15% smaller. Every member encodes with the latest that it holds, from its next round on. Stored values are not encoded again.
After a training that gained nothing, the next comes when values compress 15% worse than they did then, or after 600 samples. A member takes at most one sample a round,
and each dictionary doubles the samples that must pass before the next, up to 65,536, so dictionaries stay few. One takes about 100 kB.
