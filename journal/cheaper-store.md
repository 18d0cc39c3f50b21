# Code origins in each table, and spend the saved disk on rarer compactions

2027-01-08. In force.

**The problem.** Flushes and compactions were half of what a depot writes, and took about 3 µs of its core for each edit. The targets were 140 bytes and 1.3 µs,
with 40 million records from 600 origins and a member long away.

**The measure** is `TestSteadyEditsWriteFewBytes` in `storage/store`, with the flags in [the lab's guide](../internal/lab/README.md#the-store-alone). It commits the standard workload's operands, less its deletes,
until compaction has settled, and checks what it then reads. Bytes repeat exactly. Times are from a machine with a load average of 40, where one program took from 1.3 to 2.1 µs, so only runs that were made together compare.

## Where the bytes went

An operand's entry took about 136 bytes: 62 of value, 24 of origins, 19 of counters and times, 15 of key, 9 of author, and the rest in flags and the filter.
If a record takes *R* edits between two rewrites, an edit writes its entry and 1/*R* of a record. *R* was about 1.

**The roofline.** The value, two dots and two times cannot go under about 82 bytes, nor a record under 92. One edit in eleven is of a hot key, and never leaves the memtable.
So at twice the records' size on disk, where *R* is 2.2, the least is 113 bytes. The kernel's copies take 0.15 µs, and five cache misses another 0.15 if they overlap.

## What each change gained

Two million records. All ten programs ran at once on one core, which doubles their times. Each row has the ones above it.

| | bytes an edit | µs | peak disk, bytes a record |
| --- | --- | --- | --- |
| before, but with a memtable of the new size | 225 | 5.01 | 206 |
| a flag says that the removals are the dots in gone | 204 | 4.66 | 204 |
| folds parse and merge in place | 204 | 4.41 | 204 |
| a table codes origins and authors | 184 | 4.83 | 166 |
| a key is a patch of the one before | 173 | 4.77 | 165 |
| a loser tree, a radix sort and reused buffers (not measured apart) | 173 | 4.32 | 165 |
| a partition gathers 185% of its base, and not 115% | 142 | 4.03 | 203 |
| tables share their list of words | 143 | 3.88 | 203 |
| a key's chain is beside the key | 142 | 3.80 | 203 |
| parsing allocates no reader | 142 | 3.55 | 203 |

The memtable doubled, to 154 MiB of 1 GiB. By itself that took 240 bytes to 225. Without it a partition is 112 tables deep when *R* is 1, so the new trigger would gain nothing.

**With 40 million records,** once: 132.5 bytes and 1.28 µs an edit, and 199 bytes of disk a record. With all members present the store is 159 bytes a record, against 200 at the same size, so an absence costs 1.26 times.

**A real member writes more.** `bench feed --rate 100000 --duration 10m` ran twice with 40 million records, and checked one record in 64 after a SIGKILL. Its values are about 12 bytes longer, it queues tombstones,
and ten minutes are still the first round of compactions.

| | edits a second | µs an edit | bytes an edit | |
| --- | --- | --- | --- | --- |
| folder on a busy disk; two cores for the feeder | **77,000** | 9.5 | 290 in all | the member was under three quarters busy, and its store took about 2.3 µs |
| folder in memory; three cores for the feeder, which used 2.3 | 100,000 | 7.1 | 167 in tables | the store ended at 8.6 GiB, within its bound |

With 5 million records, on the disk, a minute at 100,000 a second wrote 276 bytes an edit in all. A third full run was stopped early, since the disk was filling.

**Documents miss the target.** With 4 to 8 patches each they write 155 bytes an edit. After 12 to 24 patches a document has five or six live ones, and takes five times the bytes of a patch. So its partition is as deep as it may be long before its bytes are due.
Such flushes are now merged with each other until they are three quarters of the base.

| a million documents, 12 to 24 patches each | bytes an edit | peak disk |
| --- | --- | --- |
| before | 680 | 709 |
| the changes above | 292 | 627 |
| and merging flushes first | 230 | 705 |

Those flushes were later chosen by the rule for indexes' tiers, so that the tree has only one. The same run then wrote 233 bytes an edit, for 694 of disk.

By arithmetic, gathering the full 185% would write 180 bytes, for 900 of disk and twice the blocks in a read. A running sum still spells out its origin and author.

## What it costs

**Reads** visit about two blocks where they visited one and a half, and all else in them is cheaper. With 2 million records and all members present, against a throwaway port of the test to release 1.1:

| µs, three runs | release 1.1 | now |
| --- | --- | --- |
| a read | 15.4; 15.5; 16.6 | 10.2; 11.4; 12.4 |
| a page of 100 | 670; 716; 761 | 138; 155; 168 |

With 10 million and a member away, once, they took 18.4 and 659 against 15.0 and 435. The port failed on documents, and we did not trace why. Against the store before these changes,
in separate runs, a document's read went from 19 µs to 22, and a page from 1,080 to 830.

**A start after a crash** replays what has not been flushed, and a memtable now holds about 950,000 edits where it held 390,000. So a flush is spread over 4 s at most, and not over four fifths of a memtable's life.
Replaying 385,000 edits took 0.97, 0.98 and 1.49 s, against 1.12, 1.16 and 1.27 in release 1.1. By arithmetic from the medians, at 25,000 edits a second the mean start takes as long as it did, and the worst 1.3 times as long.
A store of under 1.5 GiB keeps a memtable of 64 MiB.

## Beside these

- **Memory.** A member with 200,000 records is 33 MiB after a start in `bench small`. After a crash just behind their import it stayed at 230 MiB, or 147 in release 1.1, nearly all of it garbage.
  A member that allocates under 1 MiB in a second now gives that back, and three seconds after such a start it was 44, 56 and 59 MiB.
- **Contexts in an absence** each went through all 600 origins, and nearly all came to the same exceptions. A frontier now keeps the last list, with the floors that it fits.
  In three pairs of runs a read took 9.7 µs against 11.1 with 12 members away, and 22 against 30 with 300. A page took 2,170 µs against 2,970 with 300 away; with 12, the gain was lost in the noise, at about 880.
  Decoding values is now two fifths of a page.
- **A late compaction** counted as spare time, so members with a tenth of their core idle went on relaying. `Budget.ChargeLate` leaves it out. No run of many machines has tried that.

## What lost

None of these was more than a few lines, and none was committed.

| | |
| --- | --- |
| Compressing blocks | S2 saved 3% of a flush and nothing of a base, for 0.12 to 0.28 µs an entry. zstd saved 1%. On tables that the lab had just seeded S2 saved 16 to 26%, but only because the seed's dots are regular. |
| Numbering origins for the whole store | Not built. Each restart adds one, so the numbers would need collecting, and losing the list would lose every table. |
| A list of words for each table | It made an edit dearer, since a compaction's hundred lists were never in the cache. |
| Prefetching a flush's entries one at a time | 9.6 s against 9.2 for 32 at once. |
| Coding a value's dictionary ID, and the top of its time | Not built. It would save about 8 bytes an edit, but a parsed value could no longer share its entry's memory. |

## In summary

From [its own benchmark](../internal/lab/README.md#the-store-alone), on one core of a busy AMD EPYC, with a member away. The log is not counted.

| | bytes written for an edit | µs an edit | most disk for a record, bytes |
| --- | --- | --- | --- |
| 40 million values | 133 | 1.3 | 199 |
| a million documents, with 4 to 8 patches each | 155 | 1.6 to 2.1 | 516 |
| the same with 12 to 24 patches each | 230 | 4.3 | 705 |
