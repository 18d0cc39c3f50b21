# Let the watches' reader parse only what may match, and fetch the origins' tables

2027-01-10. In force.

**The problem.** In the profiles of fifteen members on slow hosts, among 600, [the work that cannot wait](work-in-lulls.md) was three quarters of the time. Unpacking and delivery were 27%, and no function of ours in them had over 1.3%.
These were the parts that did needless work, or waited for memory.

Each figure is from one pair of `bench feed` with three indexes and 18,000 edits a second, in turn. It leaves out page faults. Parsing and unpacking, which did not change, took the same in both.

| change | % of those members' time | µs an edit before | after |
| --- | --- | --- | --- |
| The watches' reader skips a batch whose key lacks what all their prefixes share. The log's entry says where that key lies | 2.7 | 0.50 | 0.14 |
| The log keeps an origin's newest run in its table, and fetches that first | 2.5 | 0.38 | 0.15 |
| The annotator's bucket is fetched with the edit's others | 1.6 | 0.21 | 0.09 |
| The clock's and the store's tables of origins are fetched too, and all such tables are kept half empty | 0.9 | 0.21 | 0.15 |

Watches whose prefixes share nothing gain only from the events' memory being used again.

**A stall.** A window of edits grew to its 24 MiB with `slices.Grow`, which clears all that it adds. On a virtual machine whose host had to supply those pages, the write lock was held for about 70 ms, and the follower's window took as long again.
Every member does so at about the same moment, ten seconds into a load. Memory that is fresh from the system is now left untouched.

| what failed | |
| --- | --- |
| searching each batch's bytes for the shared prefix | 0.28 to 0.18 µs. Its first byte is common in a batch |

## Where that leaves an edit

`bench feed` with three indexes, two million documents and 20,000 edits a second ran in turn on a crowded machine. The later program has the same days' changes to links and calls too.

| | 890b8502 | e4d3efcb |
| --- | --- | --- |
| µs an edit | 14.1; 13.6 | 13.7; 13.4 |

That is within the noise, and less than the parts above add up to. **So a third of release 3.0's time is still missed,** at [about 0.55](what-an-edit-still-costs.md#what-stands-in-the-way). Release 3.0 was not run again.

`BenchmarkCatchUp -documents 2000000 -edits 2500000` on one core took 406,000, 453,000 and 490,000 edits a second until a query was answered. With the last flush that is 310,000, 345,000 and 366,000, so 400,000 is met only without it. The earlier program was not run beside it.

Nothing was changed for a query's p99. A page of 100 took 7.5 ms of the processor, and no part of it over a quarter. The one run had 20 queries a second on a machine whose host was busy, and a p99 of 211 ms.
Profile-guided compilation, which [has gained nothing four times](a-beat-for-fewer-edits.md), was not tried again. Collecting garbage was 0.6% of the slow members' time.
