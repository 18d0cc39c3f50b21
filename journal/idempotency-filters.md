# Look for an earlier answer through a Bloom filter

2027-01-05. Withdrawn: it served a rate of clients that [no depot has](stand-ins.md), and the filters were deleted in `3a5c4ce`.

In this entry, `deep` was a benchmark of one member with 40 million records, fed by two writers; the *turn* is the replica's write lock; a *receipt* is an idempotency record.

**Problem.** Every write with an idempotency key asks whether it is a retry. A Bloom filter of 4 MiB for each era answered first, but 12,500 writes a second fill that: by arithmetic it was wrong for a quarter of them after 20 minutes.
Each of those read the store twice, while it held the turn. In [`deep`](compaction-looks-ahead.md) that grew from 0.5% of a writer's time to 16%, and a read that missed the page cache held up every edit.

**The design,** since `10dab8a`. The receipt is read before the turn, as the record is, and again under it only if its slot has been touched. Only an era whose filter says so is read.
A filter is a 64th of `--memory`, and keeps an ID's six bits in one word, so it needs no lock. In a test at that load it is wrong once in 400 times.

**Figures.** Looking took 0.2 to 1.5% of a core from the 16th minute on, at `d138683`, against 7 to 16% at `6a2452c`. It costs 24 MiB more of each GiB.
A filter that grows would save that at quiet depots, for several cache misses a write. We did not build it.
