# Let edits carry their rows through a surge, on hot documents, and over a restart

2027-01-10. In force.

**The problem.** Among [600 members](where-the-time-goes-with-packed-links.md), 281 said `index_behind` 50 s after a surge. Their profiles showed that many more edits than usual needed a read, and [we had not found why](a-starved-member.md).
An edit that [carries its rows](terms-in-edits.md) costs an index about a quarter of one that needs a read.

## Why

`TestEditsCarryTheirRowsThroughASurge` gives six members the real annotator and window, and no documents. They write as 600 origins, at that run's rates, and can apply 1.5 to 2.5 times the usual load. It showed two causes.

1. **The window was too short.** A reference is old by its announcer's delay when it is made. It is named one origin's delay and two seconds later, and must still be in the receiver's window. That held 131,072 edits, which is 7.8 s of the surge with one index, and 2.6 s with three.
   So once members were three seconds behind, the backlog lost its rows.
2. **A key that had been edited since the reference carried none.** That is most edits of the hot documents, whose reads are also the dearest.

## What changed

- **An edit gives a digest of its key's edits beyond the reference,** in eight bytes, or none if there are none. A receiver that lists the same edits has the same rows. Only edits that really were concurrent now need a read.
- **A window lists an edit for each KiB of `--memory`,** from 131,072 to a million, and keeps up to 48 references. Each reference notes how far it covers the list, so a question looks only at the last few seconds, however long the list is.
- **A checkpoint lists the rows that were read ahead of their edits.** A restart used to doubt them all.

| option | why not |
| --- | --- |
| mix the digest into the reference's six bytes | no more bytes, but 600 members would take one digest for another about once a decade, by arithmetic |
| a longer window, with the old question | a hot key's chain would pass 64 entries, each a cache miss |
| give an index that is behind more of the core | it treats the symptom, and live edits would wait. Not built |

## What each gained

These are the percentages of the edits that change an index which needed a read, in that test. The load doubles at 20 s and at 30 s, and is as usual from 40 s. The second half has `-surge-rate 12500`. The committed test leaves out three of the calm stages.

| seconds | one index: before | with digests | and the longer window | three indexes: before | with both |
| --- | --- | --- | --- | --- | --- |
| 10 to 20 | 7.9 | 0.5 | 0.5 | 10.1 | 1.4 |
| 20 to 30 | 9.8 | 1.5 | 1.5 | 10.4 | 3.6 |
| 30 to 40 | 10.6 | 8.5 | 8.5 | 61.3 | 10.4 |
| 40 to 50 | 41.2 | 40.6 | 10.2 | 99.3 | 11.5 |
| 50 to 60 | 43.0 | 39.0 | 5.2 | 61.8 | 6.9 |
| 60 to 70 | 10.9 | 4.6 | 2.3 | 31.1 | 3.9 |

What is left in a surge is the hot tenth, whose edits are then concurrent. **This is a model of the windows alone. No fleet has been run with these changes,** so it is not shown that `index_behind` has gone.

In one profile each of `bench feed` with three indexes, on a crowded machine, following fell from 11.4% of the member to 7.9%. The rates differed, at 22,000 and 15,000 edits a second.

`BenchmarkCatchUp -documents 2000000 -edits 2500000` ran on one core each, side by side, on that machine.

| | before | after |
| --- | --- | --- |
| edits that needed a read, % of all: one index; three | 2.0; 6.8 | 0.5; 2.0 |
| µs an edit from the last one's showing until a query is answered | 0.82; 0.73; 0.84 | 0.73; 0.54; 0.66 |
| with `-kill -idle 27s`, around the checkpoint's change alone: seconds from the start's end to the first query | 2.8; 3.1; 2.7 | 1.9; 1.5; 1.2 |
| the start itself, in those runs | 5.1; 4.4; 4.0 | 4.4; 5.4; 3.8 |

**Without `-idle` the restart has gained nothing,** and its first query still comes after 8 to 10 s. That index was saved before it had a rewind, as only one in its first minute is, so its window cannot settle until the backlog has ended.
The earlier [7.5 to 9.1 s](a-starved-member.md#what-it-costs) were of that case too, so we had blamed them on the wrong cause.

## What it costs

The two windows take up to 50 MiB of a member's GiB, where they took 8. A hot document's edit that changes an index grows by its rows and the digest, about 30 bytes. With three indexes the mean edit on the wire [grew by 1.5 bytes](what-an-edit-still-costs.md).

## What the change uncovered

- **A large document's rows could be wrong.** Its patch is drafted without the write lock, and is made even if a peer's edit comes meanwhile. That edit was nearly always beyond the reference, and so hid the fault. A digest would have vouched for it. The rows are now dropped if the record may have changed.
- The lab's feeder had the same gap between a draft and its seal.
- The mutation `R33 restarts` was not caught. Its test's backlog had come to fit in one step, once edits that change no index were skipped. The generated histories never rewound either, since they reset each follower as it starts. Both now have a test.
