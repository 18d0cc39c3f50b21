# Keep the tree, and do not make the log the store

2027-01-05. In force.

**The problem.** On 600 real members an edit cost about 15 µs, of which flushes and compaction were two fifths. [The first experiments](storage-layout.md) had found a layout three times cheaper, with no tree at all,
but that one had no key order, siblings or recovery. We wanted its true price before making the tree cheaper instead.

Both prototypes are in commit `d8ba17b`, under `prototypes/`, and were removed in `c38b54d`. `storage-layouts` is the code of the first experiments, and `logstore` is this one. Each is a Go module of its own.
Unless it says otherwise, each figure is one run on a shared machine: read them as ratios.

## The log as the store

It keeps a 16-byte slot in memory for each live version, and uses Pebble only for the order of keys. It ran on one core with 40 million records, and has no gossip, watches or HTTP.

| | the log | `00cc468` |
| --- | --- | --- |
| µs an edit, with TLS | 4.1, of which about half is key order | 7.8 and 8.5, before any compaction |
| disk | 11.5 GB, the replay window included | 6 GB, and the log |
| a read's median, from a cold disk | 84 µs | 103 µs |
| a cold scan of 20 records, for each | 99 µs | 230 µs |
| of 10,000 | 78 µs, or 10 with read-ahead | 2.0 µs |
| of all | 79 µs | 0.53 µs |
| memory | 21 bytes for each version, and 2.3 GiB while its table grows | a budget |

## The tree, with each value compressed once

The other way was to stop compressing the same value five times. A trial that compressed it only at its origin ran beside the unchanged code on another core, with 13 million records and `--memory 400MiB`.
There were two runs, with the cores swapped. It had no deletes, and was given its dictionary.

| | `00cc468` | compressed once |
| --- | --- | --- |
| µs an edit, with compaction | 16.5 and 12.2 | **8.4 and 7.0** |
| wire bytes an edit | 105 | 144 |
| the store's size | 1 | 1.31 |

Keys and headers were left raw in that trial. A whole update took 140 bytes; with headers coded against each other in a frame it took 129, and with keys coded too 117, for 0.2 to 0.3 µs.
A value alone, in bytes, with the µs to encode and decode it:

| | our records, 253 bytes | emojibase, 195 | botocore, 287 |
| --- | --- | --- | --- |
| our own phrase coder | 92 (0.7, 0.1) | 65 (0.4, 0.1) | 100 (0.8, 0.1) |
| zstd at its fastest, with a dictionary | 106 (6.5, 0.8) | 67 (4.7, 0.6) | 87 (5.9, 0.8) |
| zstd over frames of 62 values, with none | 84 | 52 | 85 |

Another data set's dictionary made values larger than they were raw.

## The choice

The tree stays. The log is cheaper still, but its long scans are 5 to 150 times slower from a cold disk, its memory grows with every version, and documents want ordered keys and blind merges.
Once a value is compressed only once, a depot's link becomes the limit before its core does, so the last few microseconds would buy nothing.
