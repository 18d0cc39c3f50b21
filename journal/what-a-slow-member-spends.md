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
