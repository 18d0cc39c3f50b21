# Remember the ranges in which lists found only deleted keys

2027-01-10. In force.

## The problem

A queue is made and deleted in key order, and its reader lists from the start of the prefix. Each list stepped over every key that had ever been deleted, until a compaction dropped those.
At 500 jobs a second a poll rose from 3 ms to 160 in seven minutes. While a member is away no tombstone can be dropped at all.

## The design

The store keeps up to 128 ranges of keys that are known to show nothing, in memory. A list seeks past them, and reports each run of 64 dead keys or more that it has stepped over.

- **Every commit cuts its keys out of the ranges,** under the lock that also makes moments. With no range that costs one comparison for a batch, and otherwise a binary search for each edit. Trimming changes nothing that shows, and cuts nothing.
- **A range is first a suspect.** A list reads an earlier moment than that of its report. Rather than note every edit for every list in progress, we let edits cut the suspect, and trust it once a second list has found it dead. So each dead key is stepped over twice.
- A state delta or a repair forgets all ranges, and a store with a hole uses none.

A forward list also used to run on past the end of its prefix to the next live key. It now stops at the end.

## The figures

Allocations by one poll of 100 jobs, which count its steps, after 4,500 deletes. The test is `TestAPollDoesNotPayForWhatWasDeletedBeforeIt`.

| | the first poll | without ranges | with them |
| --- | --- | --- | --- |
| forward | 651 | 9,662 | under 2,651, the test's bound |
| backward | 989 | 19,261 | under 2,989 |

On a real member that was offered 3,000 jobs a second, a poll and its deletes rose from 31 ms to 113 in 30 s. With ranges they stayed between 49 and 57 ms for 20 s with the other member away, on a machine that was then far busier. Listing fell from 86% of the member's profile to 16%.

## The other options

| option | why not |
| --- | --- |
| Compact a range that a list finds dead | Tombstones must stay while a member is away, and most of a queue's are still in the memtable. |
| Keep in each block of a table whether it has a live key | An older table's value is dead only by a newer table's tombstone, so the merge must still read both. It is also a new format. |
| Tell programs to pass `after` | They would miss a job that comes late from another depot. |

## What is left

After a restart the first two lists pay for all that is dead, a page of 50,000 keys at a time. An edge's lists do not use this.
