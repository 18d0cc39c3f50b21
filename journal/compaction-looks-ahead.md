# Compaction looks ahead to the limit on depth

2027-01-05. In force.

In this entry, `deep` was a benchmark of one member with 40 million records, fed by two writers; the *turn* is the replica's write lock; a *receipt* is an idempotency record; a *strand* is a sorted run of keys; a *piece* is a partition's part of a flushed table.

**Problem.** In `deep` at `1e15533`, and in the longest `outage` at `2e25fa1`, the two writers' saves began to queue in the 24th or 25th minute, for three to six minutes.
We ran `deep` at `6a2452c` on 12 cores, with each process's CPU every 5 s, a profile every minute, the collectors' traces, and looks at the stores' manifests.

## What we found

- **The cores were nearly full all along.** The load and its links take 4.0 to 4.8 cores, and each writer 2.0 to 2.4. That is 8 to 9.5 in all, and both runs that failed had 9.
- **At 24.5 minutes, compaction came in a burst.** A flush adds a piece to every partition, and a writer flushes every 14 s. So those that had not yet had a turn all passed `depthMax` together, and
  that kind of compaction took no rests. One writer rewrote eight partitions, 3.3 GB, in 30 s, and went from 2.2 cores to 2.9. The other followed 50 s later.
  The time follows from the memtable's size and the rate, which is why it was the same twice. We had [met this before](even-compaction.md#wrong-guess), and had only raised the limit.
- **Writers read [receipts](idempotency-filters.md) while they held the turn,** for up to 16% of the time.
- **The lab stopped itself.** Its ledger is slices of over 100 MB by then, and Go cannot interrupt the copy when one grows. Its collections took 313 to 694 ms five times in two runs, and 3 ms as a rule.
  They were in the minutes with the worst p99, all but one. The links are in the same process. `39392f1` reserves the room first.

It was not the disk, from which a member read under 1 MB a second, nor the members' collectors, nor trimming.

**We did not reproduce the long queue at the full size.** With 11 cores for the load and the writers, and a calm machine, the burst fitted. That it caused the earlier queues is an inference, from its time and from the cores.

## The design

Since `d138683`, a large tree looks ahead. It sorts the partitions that are worth rewriting by depth, and begins with the deepest as soon as they would not all be done within the bound, at a pace that
rewrites the tree in 84 flushes. If it is late it goes up to twice as fast, and that is also the pace for queues and forgotten receipts. Raising the bound again would have moved the burst to another size, and made reads dearer.
With flushes of a 300th of the tree, the test's old code rewrote 91% of it within 14 flushes; the limit is 30%.

## Figures

One run each. The commits between the first two also hold other work.

| `deep --seed 1`, on 12 cores | `6a2452c` | `d138683` |
| --- | --- | --- |
| a writer's cores: median, and the worst 10 s | 2.17, 2.91 | 2.17, 2.53 |
| deepest partition seen | 117 | 112 |
| everywhere p99, first and last quarter, ms | 55, 119 | 51, 100 |
| the store's peak, MiB | 6,060 | 5,690 |
| the measured member's CPU an edit, µs | 11.8 | **13.1** |

**The CPU is worse.** The host was slower in the second half, when the load itself took a tenth more for the same work. But compaction also comes earlier now, and the old run ended just as its measured member met the bound. We have not parted the two.

**On full cores, pacing does not help.** `--records 13000000 --memory 64MiB --duration 140s` on ten cores brings the bound forward to the second minute, and makes compaction several times dearer than at the standard size.

| | `ed27f1a` | `d138683` |
| --- | --- | --- |
| everywhere p99, ms | 845 | **1,686** |
| when it queued | from 75 s, and most in the burst, from 115 s: up to 964 ms | from 40 to 70 s, as compaction began: up to 1,599; and from 130 s, as other programs started: 2,017 |
| the measured member's µs, and bytes written, an edit | 14.4, 392 | **17.5, 631** |

The old run ended in the middle of its burst, and before its measured member had paid for one. But the new code is no better here. The work has to be done, and nine cores have no room for it.

A longer pair, `10dab8a` and `d138683` side by side for 360 s on 15 cores each of a busy host, says the same. Both were overloaded, and gave up 6% of their edits. The newer took 22.8 µs an edit against 21.4,
and wrote 667 bytes against 558, for a store of 1.47 times its compressed size against 1.71. We kept it for the standard size, where the bytes are unchanged and the burst is gone.

**The longest outage** has since [met its musts](results-before-version-1.md#outage-one-member-cut-off) at `39392f1`, on 16 cores. No 98 s of its cut had a p99 over 53 ms.

## What lost

A tenth of the measured member goes on cache misses in flushes. Fetching values in the merged order, and not by strand, gave 8.19 µs against 8.29, side by side at 2 million records, and no gain in three runs of a store alone. It was not committed.
The rest of its profile is flat: packing phrases and being woken are 10% each, and the log's S2 is 6%.
