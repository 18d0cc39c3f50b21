# Count for the status at a fixed rate, and only while somebody asks

2027-01-10. In force.

**The problem.** In release 3.0, the first call for the status or the metrics after a start began a pass over every document, to count
[the deleted ones that are kept for their sums](bugs/bug-guide1-deleted-counters.md). The pass rested eight times as long as it worked, so it took a ninth of the core
for many minutes, even while the member was catching up. Profiles of twelve members with 40 million documents put it at 3.8 µs of an edit's 26.
The count of tombstones also read its whole queue at once, however long an outage had made it.

**The wrong guess** was that a long rest between passes made them cheap. On average it did. But every member of a fleet that has just been started makes its first pass at once, and a full core sets the tail.

| option | |
| --- | --- |
| keep a running count | not exact: applying an edit reads nothing, and two edits may drop one tombstone |
| count in compaction, and keep a figure in each table | a partition's figure is as old as its last compaction, which for cold keys is for ever |
| count in the scrub | a small store would wait days for a figure that takes a millisecond, and the scrub would have to parse records |
| **walk a fixed number of entries every four seconds** | chosen |

A step reads 4,096 documents, or 32,768 tombstones. The walk stops five minutes after the last question, and goes on from there at the next.
So a question's cost has a bound that does not depend on the store, and a larger store only makes the figure older: eleven hours for 40 million documents.
`TestCountsReadNoMoreFromALargerStore` counts the reads.
