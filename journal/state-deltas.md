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

Each table now remembers the clock under which it first appeared. A table whose clock the asker covers can hold nothing that it lacks. So the sender walks the keys of the other tables, and seeks to each in the whole
store. If the others are over a quarter of the store, it makes the plain pass, which would cost little more. A property test demands the same bytes from both.

**This does not cure every case, so the written bound has gained a term.** The clocks are kept only in memory, so after a restart all tables have the latest. Keeping them would put a clock for each flush in the manifest, which is rewritten
at every flush. And under the full load a quarter of the store is newer than the gap within ten minutes, by our estimate; by then a third of the records have changed.
