# Compress the log's blocks, and keep the links' own coding

2027-01-08. Replaced by [frames in the log](frames-in-the-log.md).

**The problem.** An edit writes about 495 bytes at every depot, and the log has 146 of those. A relayed batch is also decoded from its frame, encoded, parsed to be applied, and parsed again to be sent.

## Where the time goes

These are shares of the real member under `perf`, in `bench depot --members 4 --records 1000000 --memory 160MiB --rate 8000`. It used 44% of a core. On six shared cores the stand-ins could make no more edits than that.

| | share |
| --- | --- |
| handlers of its own 300 reads and writes a second, without `net/http` | 28% |
| `Deliver` | 6.1% |
| of which parsing | 1.2% |
| writing and syncing the log | 5.2% |
| the index of conflicts | 4.1% |
| reading the log and making frames | 3.0% |
| decoding frames | 1.6% |

## The path from frame to frame

`BenchmarkRelay` in `replication/stream` has only that path, with flushes and compactions. These are five runs of 1.5 million edits on one core of a busy machine. Each row is one change by itself.

| | median, µs an edit | worst | log, bytes an edit | kept |
| --- | --- | --- | --- | --- |
| before | 2.9 | 3.9 | 129 | |
| the log's bytes on the link (`e7ff6476`, which builds once an unused import is removed) | 2.4 | 2.7 | 129 | no |
| keys that alias their batch (`f3ce0f59`) | 3.4 | 3.5 | 129 | no |
| S2 on the log's blocks | 3.3 | 3.9 | 103 | yes |

- **The same bytes on the link and in the log** save 0.5 µs. But the workload's batch has 142 bytes, where an edit now takes 80 on the wire.
- **Aliased keys** save two allocations of five, and no time that we could measure. Whoever kept a key would keep its frame.
- **Handing the decoder's batches to the engine** was not built. It could save at most the 1.2% above, and the decoder would need a second copy of every check in `Batch.Parse`.

## Fewer bytes of log

We coded the real member's log again, in blocks of 100 entries, which is about one sync's worth at 25,000 edits a second. One run each.

| | values, bytes an edit | documents | ns an edit, for values |
| --- | --- | --- | --- |
| as it was | 146 | 121 | 28 |
| S2 | 106 | 77 | 200 |
| the links' coding, begun afresh in each block | 106 | 82 | 534 |
| zstd at its fastest | 98 | 66 | 806 |

S2 is one call, and the log need know nothing of batches. A block of the window is compressed if it has eight entries or more. It holds as many entries as before, so a bad bit costs no more.

These are three pairs of `bench depot` as above, 20 s each, in turn with `794d77a9`. Documents ran at 6,000 edits a second. The median is first, and the worst is in brackets.

| | before | after |
| --- | --- | --- |
| values: bytes written an edit | 564 [576] | 544 [553] |
| documents: bytes written an edit | 543 [580] | 480 [530] |
| values: µs an edit | 46.5 [46.9] | 44.2 [50.1] |
| documents: µs an edit | 61.5 [62.1] | 62.0 [63.5] |
| values: seconds to restart | 0.50 [0.53] | 0.48 [0.51] |

At so low a rate the member's own clients are most of both costs, and one compaction moves a short run's bytes by tens. The figure to trust is the log's 40 bytes. It has not been measured at 25,000 edits a second.
