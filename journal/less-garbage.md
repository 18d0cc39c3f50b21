# Make less garbage, to shorten the tail of saves

2027-01-04. Withdrawn: it served only the benchmark `rate`, whose load [no depot has](stand-ins.md), and was deleted in `bd162a1` and `3a5c4ce`. Stacks still do not shrink.

In this entry, `rate` was a benchmark of 16 one-core members that shared 25,000 edits a second; the *turn* is the replica's write lock.

**The problem.** After [two rounds of tuning](cheaper-requests.md), the busiest member of `rate` had no slack, and its saves' p99 was 45 to 288 ms over a bare sync's.
We looked for a design that would free 20 points of its core.

**The outcome.** We did not find one. An edit costs about 8% less at saturation, a member makes 45% less garbage, and a collection no longer stops its answers.
Save p99 fell by about a third in three runs of four, and is **still missed**. All figures here are from two members on a shared Intel machine, with 8 to 21 of its 32 cores busy.

## What the tail is

We recorded every look at the sockets with `perf`, and asked what had run in each gap of over 6 ms. At 8,200 edits a second and 73% of a core there were 43 in 20 s, of two kinds.

- **A collection,** every 3 s, made gaps of 7 to 14 ms for up to 70 ms on end. Marking halved the stack of each idle connection, whose next request doubled it again.
  Then the sweeper could always run, so Go looked at the sockets only every 10 ms.
- **A huge page that the machine had never touched** stopped the member for 6 ms, and the queue took several times as long to drain.

As a test, we turned the collector off and touched the heap beforehand. Save p99 went from 16 to 34 ms to **6.8 to 8.0**, in two runs of two members each.
Touching the heap alone changed nothing. So these two are the whole tail at that load, and curing one does not show. That is why the cure for the sweeper [had seemed useless](cheaper-requests.md#the-tail-of-saves).

## What was kept

| | commit | evidence |
| --- | --- | --- |
| Headers are parsed in place, eight bytes at a time; an answer of up to 16 KiB is one call to the kernel | `368e387` | parsing fell from 6.8 to 4.6% of a saturated member's profile |
| A call's memory is used again | `2a2cfe2` | with the row above, 4,370 bytes of garbage an edit became 2,390 |
| Stacks do not shrink; the sockets are looked at each millisecond of a sweep; garbage grows the heap by 1 MiB a second, not 4 | `e860c91` | no gap in 30 s was the collector's; 38 remained, nearly all of them page faults |
| A hot record's ancestors are gathered on the stack | `a572384` | 5,230 bytes an edit under Zipf became 4,470; no gain in CPU that we could see |

**One part was taken back.** `368e387` also made a request's strings point into a buffer that the next request overwrote. That saved a fifth of the garbage, but tokens and sessions are remembered by their text, and one
missing copy would give one client another's rights. The figures here were taken with it.

**The price.** `depot serve` adds `gcshrinkstackoff=1` to `GODEBUG` when it restarts itself; the largest of 30 members in `wide` was 56.7 MiB, against 56.2. And we lean on when Go runs finalizers and cleanups, for speed only.

## Before and after

"After" is `87337a6`, and "before" is that with the first three rows reverted. In the first two rows one cluster had a member of each, with equal loads, and they changed places from run to run.

    depot-lab bench rate --seed 1 --members 2 --skew 1 --rate 16000 --warmup 4s --duration 30s
    depot-lab bench storm-zipf --seed 1 --members 2 --skew 1 --rate 22000 --warmup 4s --duration 24s
    depot-lab bench storm-zipf --seed 1 --members 2 --skew 50 --rate 20000 --warmup 1s --duration 12s

| | before | after |
| --- | --- | --- |
| the first: save p99, where a bare sync's was 3 ms | 38; 45; 37; 38 ms | **46**; 28; 23; 26 ms |
| and the share of a core | 80; 85; 79; 79% | 82; 78; 77; 77% |
| the second: save p99 | 371; 197; 132; 212 ms | **410**; 32; 85; 96 ms |
| the third, alternately: CPU an edit, in the standard half | 57.7; 52.1; 54.6; 53.8 µs | 50.4; 48.7; 48.3; 52.4 µs |
| and in the Zipf half | 65.8; 58.0; 61.9; 61.3 µs | 53.3; **61.0**; 55.6; 55.5 µs |

## What lost

- **Writes before reads** (`1561063`, removed in `87337a6`). Only a few reads could begin between two looks at the sockets, so that the queue stood before an edit's GET, and not between that and its PUT.
  Saturated under Zipf, a read had 1.58 siblings where it had 1.79. But an edit cost 59, 62 and 62 µs with 12 reads a look, and 63, 65 and 63 with 32, against 55, 59 and 62 with no bound.
  A hot record's read must wait for a sync in any case. With sixteen members, most siblings should be other members' anyway; we did not try that.
- **Combining writes under one turn** was not built, since we could not make [the suspected convoy](repair-gives-way.md#what-ran-out-in-the-ten-minute-cut). In `BenchmarkWriters` (`37559b5`), 256 writers pass
  78,000 to 83,000 edits a second on one core, and 66,000 to 71,000 on six. With a busy loop on each of the six they pass 43,000 to 54,000. A writer in `outage` needs 12,500.
- **Our own poller** was not built. By the profile it would save about 5%, mostly the read that finds a socket empty, for some 200 lines that would replace Go's deadlines.

## What is left

Page faults, while the first memtables fill: the second's hash table alone stops the member for 35 ms. Touching that memory at the start would make idle members large.
A thread of low priority could touch it in idle time, but on a crowded machine it could be kept waiting while it holds Go's one processor. Neither was built then; [the first has been since](warm-memory.md).

At saturation the kernel's socket calls take 27% of the core and reading the tree 14%. The rest of a request is in parts of a few points each.
