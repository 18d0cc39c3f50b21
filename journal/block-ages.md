# Keep each block's age, so that a small gap costs no pass

2027-01-04. In force.

## A small gap in a large store

An outside check gave two members 40 million records, a log of 64 KiB and a gap of 5,000 edits. They agreed after 22 rounds, where we had promised 20 and the time on the link, since the sender read every record.

From `e1e3b1d` each table remembered the clock under which it first appeared. A table whose clock the asker covers can hold nothing that it lacks. So the sender walks the other tables, and seeks to their keys in the whole
store. A property test demands the same bytes as from a plain pass. But the clocks were only in memory, and a compaction's tables got the latest. A restarted sender took 21 rounds, and the written bound gained a term.

## Keeping the ages

We had thought that keeping them meant a clock for each table in the manifest. But a store's clock only rises, so its total orders the flushes, and a table needs only that number.

| option | |
| --- | --- |
| a clock for each table or flush | 6,000 origins take 60 KB, and there are hundreds of flushes in a store. |
| only the watermark, which every asker covers | One depot that is away for days holds it back, and every other gap would then seem days long. |
| a file of its own | More syncs for each flush, and a crash or a restore could pair it with the wrong manifest. |
| an age for each record | A byte or more on each, and its block must be unpacked to see it. |
| **a total for each table, an age for each block, and a few past clocks in the manifest** | Chosen, in `a7feda0`. |

- **The past clocks** (`store/past.go`) are steps back from the latest, at about 3 bytes for each origin that wrote. Those behind the watermark are dropped, so a healthy cluster keeps one or two.
  The others are thinned to two for each doubling of their age in edits, which at most doubles what is read, and are cut off at 128 KiB. They have a version and a checksum, and any doubt costs a pass.
  Damage to the manifest's file is still damage to the store.
- **A block's age** is its newest entry's, and is in the index. A compaction gives each entry the age of the block that it came from, so newness may spread by a block each time.
- **Ages count back** from the table, and a table's from the manifest. So an absent one means "new", which is safe. No format's number rose: an older binary reads past the ages, and drops the clocks.
- **The sender looks at the new entries' dots** before it seeks in the whole store, since the flush in which a gap began may hold 600,000 older edits. They count as read, and end parts.
- **The plain pass** used to be chosen when a quarter of the store was newer. Now the gap must be large too, since with a small one the search costs no more than the pass.

A throwaway program on one store of 40 million records, with a gap of 5,000 edits from 600 origins, and a restart before each row. One run each at `f2a3290`, on a shared machine.

| | records read | s |
| --- | --- | --- |
| a plain pass, as a restart used to cost | 40,000,000 | 18.3; 14.7 |
| after the restart alone | 4,999 | 0.08 |
| after a compaction of everything | 288,204 | 0.29 |
| 600,000 earlier edits in the same flush | 600,480 | 0.55 |
| **both** | 23,315,469 | 8.1 |

The last row is what remains: an edit's age is its flush's, and 600,000 edits touch most blocks. A store compacts everything only after it has taken about its own size in edits, or a large landing.

**The cost.** Twelve million edits from 600 origins on 12 million records, with the watermark held back. Old is `6a2452c`, and new is that with this change and [the chooser](table-dictionaries.md#one-chooser); each pair ran at once, on a core each.

| | old | new |
| --- | --- | --- |
| µs an edit, with a last compaction | 5.45; 4.93 | 5.17; 5.10 |
| µs a record for one more | 1.43; 1.08 | 1.24; 1.18 |
| the manifest, KB | 16 | 40 |
| heap of the opened store, MB | 5.84; 5.85 | 5.87; 5.87 |

The runs differ by more than the versions do, so a cost of a few percent would not have shown.
