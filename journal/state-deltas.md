# Repairing a long outage

**Problem.** Twelve hours away is 1.08 billion edits, 27 for each record. No log can hold that, and sending it would
take longer than the outage. Repair must follow the records that changed, and a short gap must not cost a pass.

## Options

| | finds the gap by | why not |
| --- | --- | --- |
| keep every edit until it is stable | seeking | about 100 GB at every depot for each 12 hours that any depot is away |
| Merkle trees | comparing hashes | a read for every edit to keep them; uniform edits dirty every leaf in minutes |
| an index from dot to key | seeking | 51 µs an edit, measured: more than the core ([storage-layout.md](storage-layout.md)) |
| copy the whole store | nothing | sends what the asker has, and must still be merged with its offline edits |
| **replay from a log, else one pass over a snapshot** | seeking, else scanning | chosen |

The pass sounds like the scan that we set out to avoid, but it runs only when the gap is about as long as the store, or
no log holds it. The counts are in [bugs-found-by-tests.md](bugs-found-by-tests.md), and the timings in
[the performance page](../docs/performance.md).

## Six hundred at once

After `split` every member needs a state delta, and that took 32 rounds. Logs of a heal of 240 members showed where they went. Links were back within a second, and
half of all neighbours are on the other side, so the deltas did not go hop by hop. The machine was simply full of work that brought nothing.

- **Each member first searched up to 24 other logs,** a handshake each, and again after every "busy". All had rolled alike. That was 5 of 14 s. It stopped searching when the gap
  was over an eighth of the store and had more authors than it would ask. [A general rule](#when-to-stop-searching) has since replaced that.
- **A stage was kept in 32 chunks or more, at five syncs each,** which for 600 members is about 100,000 syncs. A small transfer now has a few.

With both it took 15.4 rounds (`4db30bc`, one run). [The performance page](../docs/performance.md) has the later runs.

## When to stop searching

On 200 machines a depot that had been five minutes away spent 85 to 130 s asking other logs, and then took a state delta anyway. We had called those calls refusals, but they are not.
Every author keeps its own edits, so each call brought a few, up to the first that replaced somebody else's. That counted as progress, and the search went round until it had made its 1,024 calls.

| rule | |
| --- | --- |
| Stop after a few calls that bring nothing | Hardly any call brings nothing. Not built. |
| Never search for a large gap | A few authors that each hold their whole share would cost a pass. A story forbids that. |
| **Go on only as fast as the gap closes** | Three calls, one more for each time that the gap would fit into the store, and then the same share of a pass's cost as has been closed of the gap. |

That depot now makes 8 calls, by the rule's arithmetic. In a story with 16 members it asked 31 logs before `b631f3f`, and asks six at most. The price is three calls for each member after a
partition, where the old special case made none. It has not been run on 200 machines.

## Where the code departs from the first plan

**The asker delivers nothing from peers while it stages.** The rule needs only that it deliver nothing the snapshot
covers. But a depot that is hours behind can deliver almost nothing else, and the simpler rule is one check.

**The snapshot is a checkpoint on disk, not a Pebble snapshot.** Only that outlives a restart of the sender, and the
asker cannot go on from any other: its staged keys are right only against that clock.

**Pending removals are carried out just after the ingest, not in it.** Their operands would overlap the staged tables,
which one ingest forbids. They land as pending, readers wait, and the next batch settles those that the new clock
covers. Every start does the same before its first read, so a crash in between shows nothing.

**The trimming queue is filled just before the ingest.** It is sorted by dot and the records by key, so it would
need an external sort. An entry whose record never lands is harmless, and trimming waits while a stage exists.

**The spool is an edit log.** Without one, a transfer that outlasts the peers' logs lands too far behind for a
replay, and starts another. Reusing the log gave it compression, a bound and a cursor in a hundred lines.

## Parts in columns

A twentieth of the size had cost 1.24 times the compressed size of the records, where 1.3 is allowed. But counters, times and job numbers are longer at 40 million,
and the lab has two authors where a network has 600, each named by eight bytes that do not compress. So we packed parts of 500 records as they would be. Bytes
a record, under zstd at its fastest, from a throwaway program; the records alone compress to 73.8.

| | 2 authors | 600 authors |
| --- | --- | --- |
| each record's key, dots and value together, as at `7343b53` | 99.3 | 110.1 |
| **values in one frame and the rest in another, with an origin as its place in the snapshot's clock** | **89.9** | **92.5** |
| three frames: shapes, numbers and values | 91.8 | 93.7 |
| the chosen way, in parts four times as large | 88.4 | 91.0 |

Random counters among the text spoil zstd's one table of codes. Larger parts, or its next level, would save 1.5 bytes more and hold the sender's core for longer. The old form would have
missed the limit, at 1.35 and 1.49. Columns came in `91f604e`, with a new kind of call, so that old and new members refuse each other's transfers at once.

## The rate of repair

At 90 bytes a record, the old 6,500 KiB/s needs 553 s for the parts alone, and the spool is delivered after that. The default went to 7,100, and in `2e25fa1` to 7,600, since a sender at full load
was using only 85 Mbit/s. More would not fit: the sender of a
transfer also sends the spool and its own pushes. A member that relays much was already over 100 Mbit/s while it sent one, so the rate now gives way, by up to half, to
keep all that the member sends under 1.5 times the flag, which is 93 Mbit/s. It also keeps a tenth of its cores idle: see [returning-depots.md](returning-depots.md#serving-a-catch-up-on-one-core).

A landing lays a second copy of the store over the first, and so makes every partition due at once. On one core, compaction gives way until the spool is delivered.

## At full size

At `2e25fa1` a run at 40 million records caught up in 600.5 s, of which the spool took 98, at a member that was also compacting. The first, at `b97af5e`, took 564 s, but made only nine tenths of its edits. Both had [too few cores](../docs/performance.md#outage-one-member-cut-off). The first showed a leak that had nothing to do with outages: a writer's
store held 1.6 GiB of receipts, most of them forgotten. Each era's lie in partitions that nothing is written to again, so none of those ever fell due. Since `7bf2569` a partition that is mostly expired does.

## Two resyncs, one sender

The [outside check](../docs/check.md) was run at `d40eea9` in six other shapes than the standing one, with 6 to 28 members, for 16 minutes each: 8,970,034 operations and no wrong answer.
One shape missed the bound of promise 4, in one healing of 96:

    depot-lab check --seed 8102 --duration 16m --members 12 --phase 10s --link-mbit 4

It took 64 rounds against 53. The logs show two wiped members asking the same sender, 0.3 s apart, and each taking 17 s for what the link carries in 8.4. Nine others were sending no resync.

| option | |
| --- | --- |
| one transfer of any kind for each sender | A ten-minute resync would block the small delta that only this sender can give. |
| a sender tells its neighbours that it is busy | Too late for two that ask within a round trip, as members that start together do. |
| ask for a sender to oneself, then settle for sharing (`e43f5bc`) | Built, and **failed at the same healing,** with 65 rounds. We had guessed that chance chose badly. But the second asker was partly cut off, so that sender was probably all it could reach, half a second before the heal. |
| **one full resync for each sender, and the next asker waits** | Chosen. It ends no later than if they had shared, takes any sender that comes free, and is less code. An asker on a slow link can keep the only sender for long. |

While one of the best peers is only busy, an asker does not go on to worse ones: it would take an empty delta from another empty disk, again and again.
`TestAnEmptyDiskWaitsForASenderOfItsOwn` failed ten times of ten with the first design. With the second, the same command and seed passed at `f567190` and `9b468cb`, in 38 and 37 rounds at most.

Of the other shapes, one (seed 8103, a retention of 20 s and phases as long) kept every promise but was judged to show too little, since nobody had time to expire.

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

**The cost.** Twelve million edits from 600 origins on 12 million records, with the watermark held back. Old is `6a2452c`, and new is that with this change and [the chooser](phrase-books.md#one-chooser); each pair ran at once, on a core each.

| | old | new |
| --- | --- | --- |
| µs an edit, with a last compaction | 5.45; 4.93 | 5.17; 5.10 |
| µs a record for one more | 1.43; 1.08 | 1.24; 1.18 |
| the manifest, KB | 16 | 40 |
| heap of the opened store, MB | 5.84; 5.85 | 5.87; 5.87 |

The runs differ by more than the versions do, so a cost of a few percent would not have shown.
