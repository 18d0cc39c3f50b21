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

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

A member closes one gap at a time. It ranks its neighbours as sources by how much of the gap each has, its load, how many others it is serving, and its link's delay.
One that has just failed comes last, and chance breaks ties.

**Replay.** The member subscribes to the gap in the catch-up lane, and the source sends it from its log, in its own delivery order. Segments carry the range of counters they hold, so
a replay seeks to the gap. The log is a rolling window of everyone's edits, and a second stream in which a member also keeps its own, until they are stable and on another disk. `--log-limit` bounds both, and own edits yield to it last; [unsent ones](../docs/protocol.md#damage-to-the-store) never do (R14). A batch that is larger than the limit gets the log to itself.
If a source's log lacks part of the gap, the member tries another, and a source that finds it has under a sixteenth of a large gap stops reading. It asks for a state delta when no source is left, or when three logs have each held under a sixteenth of the gap.

**Catching up.** A gap of more than 25,000 edits is divided by origin among up to four sources, because one sender could not fill the member's link without delaying its own live edits.
The shares depend on each other (R3), so credit keeps them within 32,000 edits of what has been delivered. About every two rounds the member divides the gap again, if other sources would be much quicker.
It leaves a source that sends nothing for three rounds, and once, one whose frame has taken ten while a prompt neighbour has those edits too. A member that has been away starts at its first summary, and stops its live lanes until the gap is under 25,000 edits.

**Backlogs.** A returning member's own edits go first, and do not wait for its catch-up. If there are more than 2,000, with those of any members that were cut off with it, about eight of its neighbours take them in the catch-up lane, and relay them as a heavy stream.
Every member must take these on top of the live edits, so while others write they come at 2,000 a second, or faster if that would take more than six rounds. Where members have over eight neighbours, that is at most 11,000 a second.

**The budget.** Live work is never held back. Repair of damage, compaction and scrubbing, in that order, share the processor time that it leaves, and keep 15%, 28% and 33% of a core idle. Under a stream of edits, overlapping saves share one sync in 9 ms, and a core that is over half full keeps all syncs up to 5 ms apart.
Replays and state deltas do not rest. They take turns with calls, a quarter of a millisecond at a time, and so have all of the core that is spare. TCP shares the line between repairs and live edits, so a copy fills whatever is spare, up to `--repair-rate`.

**State delta.** When no log holds the gap, or it has more edits than the store has records, a peer
makes one pass over a snapshot and sends the records that changed, each in its latest form. It skips the blocks that hold only what it had
flushed before the gap began, and [knows those](block-ages.md#keeping-the-ages) after restarts and compactions too.

- **R6. The asker sends its clock, and the sender fixes one snapshot of its records, watermark and clock, *S*.** It sends each key that has a version or a running sum
  which the asker lacks: that key's header and all its dots, but only the values that the asker lacks.
- **R7. For each key sent, the asker merges the header, adds the versions it lacks, and removes its own that *S* covers and
  the sender no longer holds.** Dots beyond *S* stay.
- **R8. From asking until the install, the asker delivers no edit from any peer, and runs no second
  transfer.** Its own reads and writes go on, and its own edits keep leaving. It spools the
  edits from *S* onward to disk, from another neighbour if it can, so as to finish nearly current.
- **R9. The result is staged on disk, and is installed in one atomic, durable step:** the records,
  the clock joined with *S* and the watermark joined with the sender's. Entries for the
  trimming queue go in just before; if the install fails, it or the next start drops them.
  What is staged belongs to the store that asked. A start discards it unless the store has been through the moments at which it was
  accepted and staged, as for a session, and has delivered no other member's edit since.

A transfer that outgrows its offer and fills the disk is not asked for again until there is twice that room, or for 600 rounds.

A cut link, or a restart of either side, resumes where it stopped: the snapshot is a checkpoint on the
sender's disk, held under a lease. While the lease lasts the sender reports no more than *S*, so the asker
is not trimmed past; it names the rest apart, for members that must catch up with it (R16). The lease ends 15 rounds after the asker's report shows the install, or 600 rounds after the last connection, or half the retention if that is less.
Both ends ping while the other waits, up to the end of the install, so neither a slow disk nor a slow line looks like a cut. An asker hangs up once 600 rounds, and twice its last slow sync, have passed in which it has neither waited for the sender nor ended a sync of over a second.
A sender hangs up, and frees the snapshot, once the asker's link has shown for five rounds that it has no incoming delta, or another sender's.
An incoming delta that makes no progress while other peers answer, or whose sender is removed, is thrown away. A member
turns a new asker away while it is sending two, and keeps within the budget.

Only progress keeps a transfer alive, since the asker delivers nothing meanwhile. It leaves a sender that has sent nothing but pings for 30 rounds, if any other peer is ahead.
If one gives less than 576 KiB/s, and less than a sixteenth of `--repair-rate`, for ten rounds, and finishing would take four times as long as coming this far again, it *probes* another peer: it asks for two rounds of padding,
at four times the sender's speed and 1.5 times all that it is receiving. It leaves the sender only if that comes in time, which it cannot if the slow line is the asker's own.

**Full resync** is a state delta in which every key counts as sent, so what the sender lacks is removed
if *S* covers it. It serves a new member, a lost disk and R11. The asker's own undelivered edits stay.
A sender serves two transfers at once, but does not begin a second that is asked for as a full resync; that asker goes to another, or waits.

## Details as of 4.0

[The protocol](../docs/protocol.md) leaves these out.

A state delta leaves a hole in the log, so a small gap is awaited from its origin's own log unless it grows.

The asker of one leaves a sender that is hung or much slower than another, and grows more patient if that does not help.
