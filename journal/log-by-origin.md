# Read the log by origin with one scan, and with a directory where scans repeat

2027-01-10. In force.

**The problem.** After a split, 597 members replayed from each other for as long as the load lasted. Each read ten edits of its log for one that it sent, at 600 ns each, which was a third of its processor time ([the profile](where-the-time-goes-in-3-0.md)).
A block was one run of coding, so no entry could be passed without decoding it. A cursor had one position, so one late origin sent it back over all the others. And nothing said where an origin's edits began, or where a state delta had left a hole.

**The choice** is `wal.Selection`. It has a cursor and credit for each origin, and one scan serves them all, in the order of the log. That order respects dependencies, so nothing has to be merged.

- The scan jumps to the earliest cursor that has credit, so a late origin costs only its own part of the log.
- It skips a segment whose spans have nothing wanted. A span is now a run of counters, so holes are exact, and `Log.Held` reports them.
- A bookmark for each 128 KiB lets it resume in a file. Without those, each grant of credit would search the file from its start.
- It keeps its last page, since a paced replay is stopped and let go many times within one.
- Entries in memory have their origins in an array apart. On the disk they are [packed](packed-batches.md), and are passed by their lengths.

## What it costs

`go test ./internal/storage/wal -run - -bench Selection` reads 600,000 small edits of 600 origins from the page cache. The machine had a load average near 100, and ran all code about half as fast as usual, so read the rows against each other.

| ns for each edit yielded | one origin | 22, as a link has | all |
| --- | --- | --- | --- |
| framed blocks, as in 3.0 | 307,600 | 13,900 | 598 |
| packed blocks | 22,600 | 1,950 | 570 |
| memory | 2,200 | 551 | 110 |

Passing a packed entry took 38 ns, against 511. Half of that is the kernel's copy. So a scan alone does not cost only what is sent.

## One scan was not enough

We had argued against an index, since a link's 22 origins have an entry in nearly every page. That assumed that they stay together. Among 600 overloaded members they did not: credit is by origin, and cursors were placed again and again, each time at the start of a segment.
So each had a scan to itself. `Selection.Next` took a third of the core, and one member read 82.8 million entries in two minutes to replay 29. Our benchmark had only cursors that began together.

A sealed segment now gets a *directory*, which all selections share: each origin's entries, with an offset and a checksum for each. A cursor goes straight to its next entry and reads that alone, unless 32 of the next 2,048 are wanted. New origins are found in the segment's spans, with no read.

- Making one at the first visit made a lone replay five times dearer. So it is made once the segment has been scanned three times over.
- They take 24 bytes an entry, within twice the log's memory: about three million entries at `--memory 1GiB`. Beyond that the least used goes and must be earned again, but a cursor keeps its own part.

`BenchmarkScatteredCursors` gives each of 22 origins credit for 20 edits in turn, each at its own place. With both programs on one crowded core, an edit took **44.0 µs of processor time before, and 5.7 after.** That is one pair of runs. Half of what is left is the system call that reads each entry.
It has not yet run among 600 members. The segment that is being written has no directory, but is usually in memory.

## What lost

| | why |
| --- | --- |
| Sorting each sealed segment by origin: argued | It writes every edit a third time, 60 bytes on a target of 180. |
| A directory in every segment's file: argued | It adds a dozen bytes to every edit, and nearly all segments are dropped unread. |
| A cursor object for each origin, merged by the link: argued | Each of a link's 22 would pass over the same blocks. |
| A bitmap of origins for each block: argued | A block has about 270 entries, and so over a third of all origins. |

**A wrong guess.** Placing a cursor first searched memory backwards for its exact entry. With 600 origins far behind that made each edit cost 1,584 ns. The search now ends after 16,384 entries, and the shared scan begins at the segment's start: 110 ns.
The model's first failure was that the own stream has no entries for holes, so a span cannot wait for one before it splits.
