# Repair a long outage by one pass over a snapshot

2027-01-04. In force.

In this entry, a *stage* is an incoming state delta, and to *land* it is to install it.

**Problem.** Twelve hours away is 1.08 billion edits, 27 for each record. No log can hold that, and sending it would
take longer than the outage. Repair must follow the records that changed, and a short gap must not cost a pass.

## Options

| | finds the gap by | why not |
| --- | --- | --- |
| keep every edit until it is stable | seeking | about 100 GB at every depot for each 12 hours that any depot is away |
| Merkle trees | comparing hashes | a read for every edit to keep them; uniform edits dirty every leaf in minutes |
| an index from dot to key | seeking | 51 µs an edit, measured: more than the core ([the storage layout](storage-layout.md)) |
| copy the whole store | nothing | sends what the asker has, and must still be merged with its offline edits |
| **replay from a log, else one pass over a snapshot** | seeking, else scanning | chosen |

The pass sounds like the scan that we set out to avoid, but it runs only when the gap is about as long as the store, or
no log holds it. The counts are in [another entry](costs-on-fake-time.md), and the timings in
[the record of results](results-before-version-1.md).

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
