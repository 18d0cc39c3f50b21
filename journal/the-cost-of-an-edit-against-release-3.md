# Time an edit against release 3.0 again, and make no large run yet

2027-01-10. In force.

**The problem.** [The last large run](where-the-time-goes-with-packed-links.md) found the tail set by members that were short of processor time. Edits have since been tuned [in the store](what-an-edit-still-costs.md) and [on links](what-links-still-cost.md), but only timed on a crowded machine.

**No large run was made.** The budget had 14 core-hours left, and starting 200 machines costs over 30. So the main job's figure is still that run's 3,720 ms. Three changes are unproven among 600 members: the renewal of codebooks, [the indexes' longer window](rows-through-a-surge.md), and the cheaper review of the watermark.

## An edit, with three indexes

Each pair ran in turn on an otherwise idle machine. Release 3.0's lab declares only one index, so we gave it the other two.

    depot-lab bench feed --documents --indexes 3 --records 4000000 --own-rate 42 --settle 0.1 --duration 30s --audit 3 --seed 77

| | release 3.0 | e9b30f18 | target |
| --- | --- | --- | --- |
| µs an edit | 25.0; 20.8; 21.5 | 13.0; 12.5; 11.1 | |
| the ratio in each pair | | 0.52; 0.60; 0.52 | 0.35 (**missed**) |
| a save's p99 over a bare sync, ms | 27; 14; 17 | 9.4; 8.5; 8.2 | 20 |
| p99 until shown, ms | 45; 28; 26 | 30; 36; 24 | |
| bytes written, before compaction has settled | 225; 225; 225 | 261; 263; 276 | |
| bytes on the wire | 68 | 89 | |
| resident, MiB | 573; 498; 499 | 545; 547; 537 | 1,536 |

[The same comparison](cheaper-delivery.md#figures) gave 0.60 before the latest tuning, so that has not been shown to gain anything here. The runs are short, and the store is a tenth of the full size.

## Catching up

`BenchmarkCatchUp -documents 2000000 -edits 2500000` ran on one core of that machine, four times in turn, before and after the latest tuning.

| thousands of edits a second | c86e40df | 8407f43d | target |
| --- | --- | --- | --- |
| until a query is answered | 349; 348; 354; 357 | 349; 364; 360; 354 | 400 (**missed**) |
| with the flush that follows | 262; 258; 266; 282 | 265; 279; 283; 278 | |

That is 2% more, where the profiles had suggested 5%.
