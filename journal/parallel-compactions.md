# Run late compactions together, a partition each

2027-01-10. In force.

**The problem.** Once documents have aged, compaction is the dearest part of the store: 1.2 µs of 2.9 at 7 to 14 patches each, and more as they grow. It ran on one core however many there were, so it bounded a member that was catching up.

**The choice.** When compactions are late, the one that is due is joined by up to three others that are overdue, on all cores but one. Each is installed by itself, as before.
The disk keeps room for only one, so they run together only within half of what is free. On one or two cores nothing changes.

`TestLateCompactionsTakeEveryCoreButOne` counts them, and power cuts and the models of the tree and of damage run with them. The gain in time has not been measured.

| what lost | why |
| --- | --- |
| Cutting one compaction into ranges: argued | A merge of flushes would leave several tables where it leaves one, and the bound on depth counts those. |
| Flushing partitions together: not built | In `BenchmarkCatchUp` a flush takes a third of the time of delivery, which is serial. So one core keeps up. |

**A quota of one core.** Go takes two processors under any quota. The links' beat, the scheduler's slices and the coders all asked Go, and so took such a container for two cores. A member now holds itself to one processor there. A real quota [was tried later](cheaper-delivery.md#what-the-benchmarks-had-hidden).
