# Trace a member's pauses, and its collapse on a full core

2027-01-08. In force.

**The problem.** An edit waits for the slowest of 600 members, so a pause that each has once a minute sets the p99. [Sixty real members](sixty-members-for-version-2.md) had left three things untraced:
saves of 2 s with a full store, a collapse on full cores, and a tail that release 1.1 seemed not to have.

`bench feed` now times showing and relaying too. Its member ran under Go's execution tracer, beside a small program that took a set share of its core in bursts of 0.2 ms.
Every figure is from a shared machine whose disk and cores were busy. **Two runs of one build often differ by half,** so the traces are better evidence than the pairs.

## The saves of 2 s were the host's

The readings of that run show its host taking 33 to 100% of one machine's cores, from 149 s to 182 s. That was the bad span. Most of its other late members had a third or more stolen.
The steps in CPU were flushes. With 40 million records at 25,000 edits a second, the store had not shrunk once after 440 s, so no compaction of records had ended.

## The causes

| | what the trace showed | the cure | commit |
| --- | --- | --- | --- |
| calls | On a full core a round of the scheduler lasted 5 ms or more, and started one call. Crews made 834 a second. So once one had queued, all did: 4,238 waited over 30 ms in 15 s. **This was the collapse.** | Waiting calls start at 2,000 a second at least, and 24 may start at once. | 640f7c0f |
| links | Other programs' time counted against a reader's slice. It queued after one small frame, even with nothing more to read, for up to 121 ms. | A turn is at least 8 KiB, and is taken after the read. | 729040a2 |
| watches | A change waited for a sync, for a turn of up to 87 ms, and often for a second sync. | Read first, and sync once. Eight small keys need no turn. | 5ba4e4c9 |
| flushes | On real members one added 15 to 35 points of CPU for 4 s, however full the core was. | It keeps to compaction's allowance, within four fifths of a memtable's life. | c8732247 |
| the heap | It followed what was live, and so took dozens of huge pages within two seconds, at about 7 ms each. | It grows by a sixth of what is allocated, and keeps its size while the member is busy. | 0cc9a2bd |
| reading ahead | With tables dropped from the cache, on a disk of 40 MB/s, 76 clients' reads in 50 s took 20 to 118 ms. Linux was allowed to read 8 MiB ahead. | Only cursors and the scrubber read ahead. | 2e99809a |
| the log | Each removal of a segment held the core for 5 ms, and they came in a row. | A rest of 25 ms between them. | b359d3e2 |
| an index's build | It left no idle time, and was 15% of a member whose saves were late. | It rests once under 45% of the core is spare. | 9be684f8 |

Tables are not mapped, and a read that misses the cache already gave up the processor. Collections stopped the world for under 3 ms.
In the model of 600 members, the protocol's core took about 5 ms of each second, so reports and summaries are no pause either.

## What each gained by itself

Each row is one pair of runs, side by side: every cure, against every cure but one. Both had the short turns that are described below. The other program took 48% of the core, and the member about 43%.

    depot-lab bench feed --records 2000000 --settle 0 --warmup 4s --duration 24s --sample 100 --own-rate 417 \
        --members 29 --frames 1200 --outlets 26 --serve=--linger=23ms

| p99 in ms, without → with | saved | shown | relayed |
| --- | --- | --- | --- |
| calls | **610 → 131** | 90 → 184 | 70 → 74 |
| links | 124 → 207 | 149 → 136 | **165 → 105** |
| flushes | 149 → 96 | **164 → 87** | 78 → 64 |
| watches, beside 38% | 58 → 64 | 69 → 61 | 52 → 56 |
| the heap, beside 38% | 72 → 71 | 65 → 67 | 54 → 55 |
| all, against f43152b8 | 447 → 121 | 198 → 102 | 83 → 71 |
| the same, with the cores swapped | 84 → 88 | 115 → 76 | 56 → 57 |
| the same, beside 38% | 66 → 72 | 82 → 60 | 51 → 52 |

Calls and links compete, so each of those cures alone moves some waiting to the other. Beside 38%, the cures of links and flushes showed no gain. Shown and relayed include up to 23 ms of the feeder's own linger.
The heap's gain is further out: p99.9 of shown fell from 114 ms to 86, and resident memory from 449 MiB to 319.

With documents and an index being built, beside 30%, giving way took the three p99s from 188, 374 and 98 to 137, 163 and 127. Those runs were in turn.
With no reading ahead, no read took 20 ms in a trace of 50 s on the slow disk, though that store had 5 million records and not 40. It was compacting, and no goroutine held the core for over 8 ms.
The log's rests were not measured alone. Nor was what a cold scan loses by reading less far ahead.

**The prices.** On a full core a flush ends later, so a start after a crash more often replays two memtables. A build on a crowded core may take twenty times as long. The median save was about 2 ms slower in two pairs of three.

## Against release 1.1

The feeder cannot feed 1.1, so this is `bench crews peers --hold 1h --records 400000 --own-rate 417`, in turn, beside a program that took 56%. It has one link, whose rounds are short, so nothing collapsed.

| a read and a save, ms | p50 | p99 |
| --- | --- | --- |
| 884e4637 | 11; 9; 9 | 87; 72; 91 |
| f43152b8 | 36; 12; 14 | 146; 58; 82 |
| b359d3e2 | 18; 10; 9 | 90; 54; 47 |
| f43152b8, with the other program as nice as the member | 7 | 41 |
| b359d3e2, likewise | 5 | 29 |

So the lab's nice 10 may double the tail where a rival runs at nice 0.

## What failed

**Short turns from the kernel** (4e7edfa8), so that a sync's thread need not wait for a busy one. In six comparisons of eight they took a tenth to a half off the p99 of saves.
But twice, on a full core, the member that had them fell 3 to 4 s behind while its twin was 0.2 or 0.5. So we took them out, perhaps wrongly: the first twin was an older build, and in the second pair
the member had only 30% of its core for four seconds, which may have been the host or another program. Asking for them only during a sync gained nothing.
Without the scheduler's `sched_yield`, one run's p99 was 525 ms where it had been 73.

## Left

- **Beside more edits than the core can apply, saves are 43 to 51 ms over a bare sync,** against a target of 20. One run of f43152b8 had 40. Each sync there takes 2 to 5 ms, and a read and a save need up to eight.
- Ordinary saves were 19, 19 and 59 ms over a bare sync, and f43152b8 had 18, 19 and 21. So the cures did not move that. The 59 came of one pause of 140 ms, which was not traced.
  The lab now leaves processors for its crews, which took the median beside an excess from 33 ms to 25. These figures all had the short turns.
- **A stall of the disk is multiplied.** The log syncs its window and then its own stream, and a caller may first wait for the pair before. While bare syncs took 280 ms, saves took up to 1.7 s and showing 1.2.
  That may be what once stalled `bench feed` for 10 s, which did not happen again. Overlapping one pair with the next was not built.
- A memtable that outgrows its slots holds the write lock while it doubles them. We think that was one hold of 43 ms at 40 million records.

**Held back.** The cure that lets an index build give way is not in the release. It [waits with the other late speed work](decode-in-runs.md).
