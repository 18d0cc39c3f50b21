# Let an edit carry its rows, and check in memory that they hold

2027-01-10. In force. The window has since grown, and [hot keys carry their rows too](rows-through-a-surge.md).

**The problem.** Among 600 real members, following the log for one index took 6.2 µs of an edit's 26, though only a sixth of the edits change that index.
Each patch was decoded to see whether it named the field, and each one that did had [its row](indexes.md) read. With a store six times the memory on a disk of 2,000 reads a second,
5,000 such edits a second left the index behind for good, and 44 queries of 45 got 503.

The origin has just read the document, so it knows the old row and the new. The difficulty is that a receiver may have a concurrent edit, and then neither row is its own.

## The options

| option | gain | why not |
| --- | --- | --- |
| a flag that no indexed field has changed | 1.0 µs, in a prototype | the rows' reads remain |
| an entry for each part, which a cut cancels in any order, and no rows | 5.0 µs, in a prototype that did not answer queries | see below |
| read the rows later, in sorted batches | not built | every query must first settle the waiting edits |
| call an edit concurrent by the wall clock, as the list of conflicts does | not built | a miss would leave a wrong entry for good |
| name what the origin had by the watermark | not built | it stands still while any member is away, and one always is |
| **name a clock that an edit has announced, and check the key against it at both ends** | below | chosen |

Entries by part were the plan, and a model found no error in 968,000 deliveries. But the model asked only which terms a document has. Writing out the rest showed four gaps:

- A range must count a document once. Today an entry links to its document's next lesser term, and two concurrent origins cannot know those links. A set of the keys met so far takes 320 MB for 40 million, and does not pass from page to page.
- An edit with no terms, a state delta and a repair must remove entries that only the old record names. After a restart or a repair there is no old record, so the rows are needed anyway.
- Compound indexes and counters would have kept today's path, so there would have been two kinds of index.
- Every index of release 3.0 would have needed converting, with both kinds answering meanwhile.

## The design

Now and then an edit carries its origin's whole clock, which is a *reference*. An edit that changes an index names a reference in six bytes, and carries the old and the new row.

Each member lists the last 131,072 edits that may have changed an index, and keeps a *floor* that covers all the earlier ones. It keeps only references that cover the floor.
So it can tell in memory that a key has had no such edit beyond a reference. If it also has every edit under that reference, the key's fields are just as they are under that clock.
The origin checks that before it names the reference, and each receiver checks it again. If both pass, both had the same rows, since equal clocks mean equal data (R33). Otherwise the receiver reads, as it always did.

- **Any kind of field is covered,** since the origin sends the result: compound indexes, sets, counters, `$max` and `$min`, and conflicts that the origin has. A document with a ban or a remaking is left to a read, as are rows of over 512 bytes.
- **An edge's write gets its terms from its home,** which merges the document before and after. So does a salvage's edit. A remaking gets none.
- **What an index stores has not changed,** and nor have queries. Release 3.0 opens the folder, and nothing is built again in either direction.
- **Terms are only in the log.** No record keeps them, so they go when the log is trimmed.
- **An edit that changes no index** carries a hash of its origin's declarations. A frame writes a repeat of that as one byte.
- **Nobody is chosen to announce.** Each indexed edit does so with a chance of one in eight times the clock's length, and not within two seconds of the last.

## Wrong guesses

- **The origin could ask its own index's follower.** But when followers lag everywhere, no edit would get terms, and edits without terms keep followers lagging. So the origin has a list of its own, which is filled as edits are applied.
- **The origin need not check, since an edit waits for the versions in its record (R3).** An increment waits for nothing, and an expired member may lack a tombstone that the origin has trimmed.
- **The floor can be the clock at the start.** A member that was killed or cut off has edits of its own that no reference covers until it has caught up, so its whole backlog would have been read. The floor now stays below every listed edit, and such edits stay listed.
- **A restart's replay could just read.** It is up to 30 s of edits, and the slow disk's first run read 77,000 rows for it. A checkpoint now has a position and a clock from 8 to 16 s earlier, from which the list is filled again.
  The first version of that left stray entries in 2 histories of 40: it asked the engine whether a key had a later edit, and the engine knows none from before its start.

## The checks

`TestCarriedRowsLeaveEveryIndexAsItsDocumentsAre` runs four replicas through travelling contexts, partial deliveries, state deltas, power cuts, trimming past an expired member, changing declarations, edits with no terms, and a member at level 3.
It compares every row and entry with the merged documents. With each guard taken out in turn, seven were never missed by sixty histories, so six of those have tests and mutations of their own.
The seventh leaves a document with a ban, a remaking or an unread patch to a read, and has no test.

The argument needs equal clocks to mean equal data, which is false between the branches of a fork that nobody has found yet. A wrong old row would then leave a stray entry.
So each scrub sums an index's entries, compares that with the digest that the rows have kept, and has the index built again if they differ.

## Figures

Unless it says otherwise, each figure is of one run on a machine with five times as many threads as cores, so a difference of under a fifth shows little. Nothing was run at 40 million documents.

`BenchmarkIndexes -documents 1000000 -edits 400000` follows the same edits with terms and without, side by side. It has three indexes, and includes their flushes and compactions.

| µs an edit | without terms | with |
| --- | --- | --- |
| a patch of no indexed field | 2.6 | 0.6 |
| one indexed field | 19.4 | 5.2 |
| three indexed fields | 35.3 | 22.8 |
| the lab's patches, three rounds | 11.4, 10.9, 9.3 | 5.7, 3.9, 4.7 |

Of the lab's indexed edits 11% still need a read. They are those of the hot keys, which are edited again within a reference's few seconds, and whose rows are in the memtable.

On a quiet machine, `bench feed` with one index, 4 million documents and 42 saves a second was run in turn against release 3.0. The new side also had [the slower census](a-census-at-a-fixed-rate.md), and two changes to the log and the links.

| | release 3.0 | now |
| --- | --- | --- |
| µs an edit, three runs | 20.6, 24.8, 20.4 | 16.0, 17.3, 15.2 |
| bytes on the wire | 67.7 | 74.3 |
| bytes written | 221 | 220 |

In a profile of that benchmark, following took 5.5% of the member, and the origin's list 1.8%. The list then lost its own clock, which had been half of that.

Two real members with one index, of which one makes every edit, in batches of 100 or 500:

| µs an edit | origin, 3.0 | origin, now | receiver, 3.0 | receiver, now |
| --- | --- | --- | --- | --- |
| an import, two runs | 27.8, 28.3 | 27.7, 29.0 | 10.5, 10.2 | 6.0, 5.8 |
| ever-new random keys, two runs | 42.3, 49.8 | 40.7, 37.2 | 15.4, 16.9 | 12.1, 12.4 |
| a read and a patch of the indexed field | 74 | 77 | 18.4 | 13.9 |
| the same, one at a time | 760 | 774 | 155 | 161 |
| catching up with those after a kill, with the start and the index | | | 15.6 | 5.3 |

The import at first cost its origin 37% more, since a new document was merged for its terms. Its rows now come from the patch alone.

With 10 million documents in 1.9 GB, 384 MiB of memory and a disk of 2,000 reads a second, 5,000 indexed edits a second needed 355 reads in 40 s. The index never lagged by a second, and no query got 503.
The same held for 1,000 a second at 200 reads a second, though a query's own reads then took it 1.1 s.

## What it costs, and what is left

- **Terms add about 6 bytes to an edit with one index.** An edit that changes it has 23. Six of those name the reference, which a frame could say once.
- **An index writes as much as before,** about 130 bytes an edit for three once compaction has settled. With the store's own, that was 390 to 610 in 23 rounds at a twentieth of the full size and memory, against a target of 300. By their sizes, the rows are a third of the index's share, and the second option above was the way to lose them.
- **Catching up with an index reaches 190,000 edits a second** when every edit is indexed, against 64,000 before and a target of 400,000.
- **After a split that outlasts the list,** neither side's references cover the other's floor, so the backlog is read as in release 3.0. So is every edit while a small state delta's keys are being checked, and at level 3.
