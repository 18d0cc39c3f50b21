# Hand the processor on before a sync

2027-01-04. In force. The targets of `rate` that it reports were [withdrawn](stand-ins.md).

In this entry, `rate` was a benchmark of 16 one-core members that shared 25,000 edits a second; to *fold* is to merge a record's stored changes.

**The problem.** In `rate`, the busiest of 16 one-core members must make 8,000 edits a second, each a GET and a
PUT, while it applies 17,000 more. It made far fewer, and at about 75% of its core: it was saturated *and* idle.

**The outcome.** The idleness is fixed. The row is still missed: that member now uses its whole core, and makes
3,800 to 4,000 of its 8,000. With the standard skew, the cluster keeps p99 under 400 ms up to 8,000 edits a second.

This page is as of `9119179`. A [loop of our own around HTTP](http-loop.md) and a new store have since taken that member to
about 7,000, and the cluster to 16,000.

All machines here were 32-core virtual ones (AMD EPYC), with the load on the same machine.

## The idle quarter

Go lets a goroutine in a system call keep its processor until a monitor thread notices, which can take 20 ms.
With one processor, each sync of the log therefore stopped the whole member. No other write could arrive
meanwhile to share the next sync, so group commit had little to group.

Two members at 5,000 edits a second each, on a shared machine with 22 to 26 cores busy, one run each:

| | member's CPU | save p50 | save p99 |
| --- | --- | --- | --- |
| as it was | 76 to 78% | 3,031 ms | 7,373 ms |
| `GOMAXPROCS=2` on the one core | 92 to 99% | 152 ms | 807 ms |
| handing the processor on before the sync | 97 to 99% | 108 ms | 336 ms |
| the same, a minute later | 87 to 88% | 8 ms | 97 ms |

The last two rows show how noisy the machine was, and one run cannot rank the two remedies. The second needed no
code, but made 4,600 context switches a second against 2,700, and overrides the operator's setting. The third is
`internal/storage/vfs/yield_linux.go`. Its price is two `go:linkname` lines, to functions that Go has promised to leave alone.

Two smaller changes went with it. Writes that share a sync share one `statfs`, which fell from 2.3% of the
profile to 0.1%. And a busy member [compresses its own edits once](link-compression.md).

## Before and after

`depot-lab bench rate --seed 1 --warmup 4s --duration 10s --rate R`, on an otherwise idle machine, alternately.
`9119179` also has other work on links and timers, so the gain is not this page's alone.

| | `first-working` | `9119179` |
| --- | --- | --- |
| everywhere p99 at 8,000 a second | 8,520, 5,929, 6,875 ms | 255, 392, 254 ms |
| save p50 at 8,000 | 180, 46, 69 ms | 6.4, 5.5, 4.4 ms |
| save p99 at 8,000 | 8,520, 5,931, 6,849 ms | 166, 358, 146 ms |
| edits made a second, of 25,000 | 11,842, 16,936, 16,965 | 20,693, 20,893, 21,067 |

## What is left

The busiest member at 3,830 edits of its own and 12,000 in all, by `perf`, before compression was shared:

| | share of its core |
| --- | --- |
| HTTP outside the handlers, of which half is socket calls | 28% |
| reading records: memtables 11%, table blocks 9%, folding hot keys' changes 4% | 24% |
| compressing and sending to 8 neighbours | 16% |
| accepting the write | 8% |
| receiving and applying others' edits | 7% |
| writing and syncing the log | 3% |

At 25,000 in all, reading records rose to 36%, of which up to 8 points were for trimming tombstones.
No one part is the bottleneck, so we measured the floor: a server that does nothing, on one core, answering a GET
and a PUT of the real sizes 8,000 times a second. Three runs each, on the shared machine:

| | CPU for each pair | of that, in the kernel | share of a core at 8,000 |
| --- | --- | --- | --- |
| `net/http` | 106, 89, 86 µs | 50, 46, 40 µs | 69 to 85% |
| `fasthttp` 1.80 | 65, 63, 62 µs | 44, 42, 42 µs | 50 to 52% |

`fasthttp` would save about 25 µs of an edit's 200 or so. That is not enough to change any verdict, and it would
mean rebuilding the watch, the backup stream and the admission limits on another interface. It was not adopted.
On these machines, two HTTP calls and one read of the store do not fit 8,000 times into what replication leaves of
a core. A depot that busy needs a second core, or `POST /v1/batch`. Hollin's busiest, of 600, makes a few hundred.

**Save p99** is missed too, even at 5,000 a second: 12, 21 and 91 ms over a bare fsync's p99, where 10 is allowed.
The busiest member is then at 72 to 80% of its core. We did not trace the tail.

**Is the load the limit?** No: members are pinned apart from it, and the saturated member sits at 99% while a quiet
one, driven by the same process, saves in 4 ms at the median. It does share the processor's cache with them.

**Wrong guesses.** That the shared machine explained the figures: an idle one was no faster. That garbage
collection mattered: marking was 0.5%. That huge pages for Pebble's memory would help: with them and a 25 ms linger
together, the busiest member was saturated as before.
