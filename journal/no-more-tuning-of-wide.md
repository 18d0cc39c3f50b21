# Change nothing more for 1,000 members on one machine

2027-01-05. Withdrawn: it served only the latency targets of `wide`, which [no depot resembles](stand-ins.md).

**The problem.** With 1,000 members p99 was 1,058 ms, where 1 s is allowed, and we did not know [what set off the worst spans](stretch-among-starved-members.md).

**The outcome.** We found two causes, and mended neither. **Every change that we tried at 1,000 members lost or showed no gain, so the code is as it was.** It gave 659 to 949 ms in six runs on calm hosts.

## Counting

Members logged when each followed edit came and was shown, and every tick, sync or delivery that took over 50 ms. That was `6a2452c` with logging added, as were all the variants but one.
This is one calm run of 20 s at 1,000 members, with ticks of 96 ms and a p99 of 796 ms by the lab's count. Times are in ms from when the edit was made.

| | the median edit | p99 |
| --- | --- | --- |
| at the first neighbour | 45 | 88 |
| at the last member | 533 | 728 |
| shown by the last watch | 598 | 776 |

So five links take 150, waits for ticks about 380, and the watch 65. The last member's path is the unluckiest of a thousand, and waits most of a tick at each hop.
No route changed in the two runs where we counted that, and none of the slowest edits had been parked. The members that are away return only after the timing.

## The tail

**A new virtual machine is slow to give out memory.** The members' heaps grow by about 30 GB in all, over the first half minute, and the warm-up is 15 s. In each of five first runs on a machine, whatever the variant,
the worst stalls for CPU came before about 27 s. In the one with the code unchanged, ticks stretched to 120 ms, and about 150 a second were over 50 ms late. Later runs on a calm machine had about a tenth as many.
On a sixth machine we first touched and freed 75 GiB, which took 11 minutes of system time, and its first run had 2 late ticks a second. That is one run.

**The disk stalls.** The members make about 5,000 syncs a second, which is near what it can do. In some runs it stalls for two or three seconds, in which all their syncs take 80 to 400 ms.
One such stall made that sixth run's p99 949 ms, although no edit took over 701 to arrive. We do not know what starts one.

## What lost

All at 1,000 members. "Wait" is the seconds that the host kept the cores waiting. A star marks a machine's first run.

| | p50, ms | p99 | save p99 | wait |
| --- | --- | --- | --- | --- |
| as it is | 623\*; 1,377; 591, in 20 s | 896\*; 3,639; 796 | 61; 832; 38 | 1; 145; 1 |
| as it is, with the memory touched first | 573\* | 949 | 107 | 4 |
| as it is, `0d6afff` | 571; 576; 555 | **689; 717; 659** | 29; 29; 25 | 1; 5; 1 |
| alternated with that: deadlines for watches, and a shared stretch from 70 ms | 730\*; 653; 639 | 1,084\*; 858; 897 | 152; 117; 119 | 2; 1; 1 |
| deadlines drawn at random, 20 s | 578 | 926 | 128 | 1 |
| ticks of at most 100 ms, and a watch's gap of 140 | 573 | 921 | 142 | 2 |
| ticks over 100 ms only when 8 ms late, 20 s | 910\* | 1,473 | 155 | 3 |
| that with deadlines; and with a shared stretch of 80 ms | 960\*; 4,945 | 2,774; 21,630 | 367; 7,274 | 14; 381 |
| GOGC from 60 to 120, to touch less memory, 20 s | 800\* | 1,128 | 107 | 36 |

**Deadlines.** A watch synced only when an edit was 220 ms older than its edits usually are, and rounds and status waited longer to share that sync. It halved the disk's flushes, from about 233,000 in a run to 123,000, and saved a tenth of the CPU.
But an edit's deadline is nearly the same moment at every member, so we think that all of them synced [in step](stagger-background-work.md). A gap counted from a member's own last sync keeps them apart. Drawing each deadline at random gave back most of the syncs.

**At 600,** a shared stretch of 70 ms in place of 100 gave a p50 of 481 and a p99 of 573, in one run of 20 s; with deadlines, 450 and 662. That is still far from the aim of 400, and it spends CPU that `storm` needs. It was not kept.

The variants were switches in the logging build, and are not in the history.

## Ticks in phase: modelled, and not built

If all ticked at one rate by the wall clock, phases and routes could be chosen to suit each other. A model of the real overlay, with 1,000 members and ticks of 100 ms, gave these times to the last member.

| | median edit, ms | p99 | busiest uplink, over the mean | |
| --- | --- | --- | --- | --- |
| as it is | 557 | 632 | 1.35 | near what was measured |
| each member as far from its neighbours' phases as it can be | 519 | 615 | 1.34 | |
| phases annealed | 449 | 529 | 1.35 | they fall into two groups, so 500 members wake at once, which the model does not charge for |
| of the shortest routes, the one that waits least | 486 | 578 | 1.64 | 1.99 at 600 members, where 2 is allowed |
| the quickest route, however many hops | 469 | 579 | 2.75 | |

None gave a p99 under 430 ms at 600 members, and none helps depots whose linger is shorter than a link's delay.

## Idle traffic after restarts

It was 0.52 kB/s against 0.50. With 100 members and 1,700 restarts it was 0.39 both times, and from 30 s on both counts were the same: 7.7 frames a second from each member, of 25.4 bytes.
Until then each member sends its claims once more, and the watermark rises. That takes an interval of reports or two, which is 10 s at 100 members and 60 s at 600, where the lab counts from 20 to 40 s.
So we take the 0.02 for the end of the restarts' own edits, and no lasting cost. We have not counted later at 600.

## Wrong guesses

- *The watch's gap is most of what could be saved.* It holds the early copies. The last is shown only 40 to 65 ms after it comes.
- *Fewer syncs must be easier on the disk.* When they come matters more.
