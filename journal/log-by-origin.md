# Read the log by origin with one scan, and not with an index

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

Passing a packed entry took 38 ns, against 511. Half of that is the kernel's copy. So **sending does not cost only what is sent:** a lone origin among 600 still pays for the bytes between its edits.

## What lost

| | why |
| --- | --- |
| Sorting each sealed segment by origin: argued | It writes every edit a third time, 60 bytes on a target of 180, and nearly all segments are dropped unread. |
| An index of each origin's entries: argued | It takes 3 to 4 bytes an edit, and a read for each entry. A link's 22 origins have an entry in nearly every page, so the disk would read as much. |
| A cursor object for each origin, merged by the link: argued | Each of a link's 22 would pass over the same blocks. |
| A bitmap of origins for each block: argued | A block has about 270 entries, and so over a third of all origins. |

**A wrong guess.** Placing a cursor first searched memory backwards for its exact entry. With 600 origins far behind that made each edit cost 1,584 ns. The search now ends after 16,384 entries, and the shared scan begins at the segment's start: 110 ns.
The model's first failure was that the own stream has no entries for holes, so a span cannot wait for one before it splits.
