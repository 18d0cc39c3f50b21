# Keep memtables small enough to replay in a few seconds

2027-01-05. Replaced by [larger memtables and quicker flushes](cheaper-store.md#what-it-costs).

**The problem.** A member that was killed for 20 s must be level within 15 s of its start, and among 60 real members it took 18 to 33 s. Their readings showed that the replay from neighbours was the lesser trouble:
**they took 4.7 to 11.5 s to start,** nearly all of it processor time. Each second of that adds 25,000 edits to the gap, which a member then closes at only 35,000 a second.

A start applies the log from the last flush, and flushes the result. With `--memory 1GiB` a memtable held about 32 s of edits, and its flush is spread over four fifths of the next one's life.
So a start redid 26 to 58 s of edits, which is more than the gap itself.

## Options

| | |
| --- | --- |
| Flush in a quarter of a memtable's life | The worst start is 30% shorter, and every member has a fifth of its core in flushes for 8 s of each 32. [Evenness](even-compaction.md) is what keeps the tail short. Not built. |
| Do not flush at the start | That is a third of it. But the flush is what records the incarnation, which sessions rely on, and the work would only move into the catch-up. Not built. |
| **Halve the memtable** | Chosen: 77 MiB where it was 154. A budget under 430 MiB is not affected. |

The price is twice as many L0 tables. At 40 million records a partition then meets the bound on its depth a little before that on its bytes, and by arithmetic compaction does 8% more work. We did not measure that.

A start also parses the log into memory that it uses again, and prefetches as delivery does. On the same four folders that took its processor time from 2.07, 1.50, 2.40 and 2.03 s to 1.82, 1.48, 2.30 and 1.73, once, on a busy machine.
