# Stretch the linger beside starved neighbours too

2027-01-04. Withdrawn: it served only the latency targets of `wide`, which [no depot resembles](stand-ins.md), and was deleted in `0edcb68`.

In this entry, *starved* means overloaded.

**The problem.** With 1,000 members on 32 cores, p99 was 1.1 to 1.6 s, where 1 s is allowed. An edit waited up to 150 ms at each of five hops, and then up to 220 ms for a watch's sync.

**The outcome.** The median fell from about 840 to 630 ms on a good host, and from 660 to 520 at 600 members. **At 1,000 p99 is still missed.** Most spans of 2 s now have a worst edit under 0.8 s, but two or three
in a run reach 1.1 to 1.5 s. [Two causes were found later](no-more-tuning-of-wide.md).

## What was kept

- **A watch takes from its gap what an edit lost on the way** (`e23ebd1`). An edit is everywhere when its latest copy is shown, so early copies can wait to share a sync, and late ones should not.
  "Late" is against the mean age of that watch's edits, so a wrong clock only moves a wait between none and the gap.
- **Fewer wakings** (`2866cbe`). On one processor a writer yields to the readers and does not sleep 4 ms; a watch does not pause; the look at the links falls on a tick.
- **A member with two starved neighbours stretches too,** to 100 ms or more (`a5a3a55`). A profile had zstd in it, which a stretched member does not use on short frames. So many members' ticks were on time, and they woke for
  every frame, using the CPU that the others lacked. Above about 9,000 edits a second nothing stretches, as before.

## Runs

All have seed 1. "Stolen" is the seconds that the host kept the cores waiting. Switches and rebases made the measured trees differ a little from the commits.

| 1,000 members, 22 s timed, in turn on one machine; 315 s stolen in all | p50, ms | p99 |
| --- | --- | --- |
| before, `314f79e` | 1,140; 952 | 1,842; 1,227 |
| the watch | 841 | 1,681 |
| and fewer wakings | 1,076; 748; 661 | 2,991; 1,735; 851 |
| and twelve neighbours, which saves a hop: **lost** | 954 | 1,925 |
| or a stretch of at most 120 ms | 676 | 1,450 |

| 1,000 members, standard | p50, ms | p99 | stolen |
| --- | --- | --- | --- |
| before, `5101027` | 27,557; 10,999; **839** | 48,891; 22,480; **1,340** | 735; 567; 1 |
| the first two, alternated with that | 13,767; 5,536; **700** | 34,786; 10,385; **1,215** | 1,014; 612; 4 |
| and at most 120 ms: **no gain** | 11,294; 2,261; 670 | 22,067; 9,341; 1,308 | 748; 314; 3 |
| all three, on two other machines | 1,722; **628**; 1,655 | 13,790; **1,420**; 5,655 | 235; 29; 166 |

| 250 members on 8 cores, 34 s timed, with the first two | CPU of a member | p50, ms | p99 |
| --- | --- | --- | --- |
| alone | 2.40% | 820 | 1,178 |
| S2 among starved neighbours | 2.35% | 795 | 1,288 |
| that, and easing the stretch only while ticks are on time | 2.35% | 749 | 1,039 |
| S2, and **stretching among starved neighbours** | 1.85% | 460 | 1,320 |
| that stretching alone: kept | 2.01% | 467 | 878 |

The losers were a constant or a few lines each, and were not kept in the history.

## What it costs

- Two neighbours that are starved on machines of their own now slow a healthy member's relaying, at a light load.
- `storm` is judged against normal, which fell to 666 ms. Its one run gave 1.97 times that, where 2 is allowed, with 136 s stolen. `split` was not run again.
- One run at 600 reached 83.2 MiB, and another of the same code 65.1. We do not know why.

**Wrong guess.** We thought that CPU saved would shorten the queues. The members whose ticks were on time spent it, and a member's mean stayed at about 2.2% until they stretched too.
