# Time release 4.0 against 3.0 and the first working version

2027-01-10. In force.

**The question.** What has the release gained, on one machine? Each pair ran in turn on an otherwise idle virtual machine of 32 AMD EPYC cores, and each version ran its own lab. These are all the runs, in order.
[The run of 600 members](where-the-time-goes-in-4-0.md) has the main job at its full size.

## Against 3.0: the cost of an edit

    depot-lab bench feed --documents --indexes 3 --records 4000000 --own-rate 42 --settle 0.1 --duration 30s --audit 3 --seed 78

Release 3.0's lab declares only one index, so we gave it the other two.

| | 4a5f14a4 | ee415057 | target |
| --- | --- | --- | --- |
| µs an edit | 20.7; 19.5; 20.3 | 12.0; 12.1; 11.5 | |
| the ratio in each pair | | 0.58; 0.62; 0.57 | 0.35 (**missed**) |
| a save's p99 over a bare sync, ms | 14.5; 13.1; 16.4 | 6.5; 6.6; 6.6 | 20 |
| p99 until shown, ms | 34; 30; 25 | 36; 24; 31 | |
| ready after a kill, s | 1.1; 1.1; 1.1 | 0.66; 0.72; 0.63 | |
| bytes written, before compaction has settled | 231; 232; 231 | 279; 267; 267 | |
| bytes on the wire | 71 | 92 | |
| resident, MiB | 563; 604; 494 | 520; 523; 516 | 1,536 |

[The same comparison](the-cost-of-an-edit-against-release-3.md) gave 0.52 to 0.60 before the work on slow members. So that work gains nothing at a member with time to spare.

## Against the first working version: twenty members

    depot-lab bench hollin --members 20 --skew 1 --records 1000000 --rate 8000 --duration 40s --seed 4002

| | 00cc468 | 51457aba |
| --- | --- | --- |
| edit-to-everywhere p50, ms | 108; 110; 109 | 109; 106; 110 |
| its p99 | 169; 167; 177 | 185; 163; 188 |
| its maximum | 256; 226; 272 | 356; 255; 351 |
| save p50, ms | 2.1; 2.1; 1.8 | 3.2; 3.0; 2.9 |
| save p99, ms | 6.0; 6.2; 4.9 | 10.0; 9.1; 9.7 |
| a member's core, % | 31; 30; 29 | 37; 37; 36 |
| most resident, MiB | 999; 850; 851 | 394; 431; 441 |
| bytes on the wire, an edit | 106; 104; 104 | 79; 79; 79 |

**At this size the release is no faster than the first version.** It takes half of the memory and three quarters of the bytes, but a fifth more of the core, and a save takes half as long again. [Release 2.0](three-versions-in-turn.md) was much the same.
Each member here makes 400 saves a second, which is ten times Hollin's mean, and each is now logged twice. We did not profile the difference.

Three earlier pairs, at `218ca390` with seed 4001, gave p99s of 169, 165 and 162 ms against 171, 172 and 174. So two of the later runs may show a cost of [the longer lingers](short-of-a-core.md), which came between. We did not trace that.
