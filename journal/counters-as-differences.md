# Send a frame's counters and times as differences

2027-01-04. Replaced by [encoding each value once](encode-once.md), which codes all of an edit's header against the edits before it.

In this entry, `rate` was a benchmark of 16 one-core members that shared 25,000 edits a second.

In a frame, one origin's batches come in runs. Their counters rise by one and their times by a millisecond or none, but zstd finds only repeats, so each cost a few bytes.
Each batch also followed its length, which its contents give anyway. Since `a8c5ac2` a frame has no lengths, and within a run the eight bytes after the origin are sent
less those of the batch before. Both ends do that in place. Outside a run nothing is subtracted, so a link with many origins loses nothing.

| `rate --members 6 --skew 3 --rate 15000 --duration 6s`, one run each | wire bytes an edit |
| --- | --- |
| as it was | 107.2 |
| steps | 105.1 |
| steps, and no lengths | 102.8 |

On frames of 50 made-up edits, putting all the values after all the heads saved one byte more for a copy at each end, and zstd's next level saved 0.3. Neither was built.

With no lengths, a receiver walks each batch twice: to find its end, and to parse it. At `6a2452c` the first walk took 51 ns an edit and the second 227 (three runs, frames of 64), of the 9,240 that `BenchmarkMembers/600` took (one run).
Half a percent is less than runs differ by. To save it the replica would have to trust its caller that a parsed batch and the bytes it logs agree, so both walks stay.
