# Store edits as blind merges, behind a log of our own

2027-01-04. In force. Pebble has given way to [a tree of our own](own-tree.md), and the log holds [values as their origin encoded them](../docs/protocol.md#storage).

**Problem.** A replica applies 25,000 remote edits a second to 40 million records, on one core. 40 µs an edit is the
whole core, and the links need their share.

This is the first choice, which was made on Pebble. Blind merges and the log have stayed; Pebble has since given way to
[a tree of our own](own-tree.md).

## Options

Throwaway experiments before the first commit, whose code is `prototypes/storage-layouts` in `d8ba17b`. One run each on shared machines: read them as ratios. One core, Pebble
v2.1.7, 40 million records of 24 + 250 bytes, 10% of edits on 1,000 keys. All but the first Pebble run ended 6 to 8 GB
behind on compaction, so their steady cost is somewhat higher.

| layout | CPU µs | bytes written | read p50 / p99 |
| --- | --- | --- | --- |
| read, modify, write, with an index from dot to key | 51 | 2,517 | 35 µs / 0.3 ms |
| values under their dot, keys pointing to dots | 18.7 | 1,278 | 147 µs / 1.3 ms |
| our log and blind merges; level 0 of 8, base level 1 GiB | 11.1 | 1,153 | 536 µs / 21 ms |
| **our log and blind merges; level 0 of 24, one large level** | **9.3** | 985 | 145 µs / 1.2 ms |
| edits folded in a hash table, then ingested | 11.2 to 15.1 | 1,340 to 1,784 | 83 µs / 0.4 ms at best |
| no tree: the log is the store, with a 960 MB hash index | 3.1 | 181 | 20 µs / 0.07 ms |
| the floor: append and sync | 0.45 | 293 | |

The textbook layout needs more than the core. Folding in a hash table halved the cost at a million records and saved
nothing at 40 million, where compaction dominates. The last layout is three times cheaper again, but that experiment had
no key order, siblings or recovery, and it would be a storage engine of our own to get right. We chose blind merges.
It was [built in full later](keep-the-tree.md), and lost again.

## Choices within it

**The store is never durable ahead of the log.** Pebble's own log is off and ours is synced lazily, so a flush could
outrun it. The plan was to allow that and start above both. But a crash could then leave an own edit in the records
and in no log, and all 599 peers would need a state delta to get it. So the file system given to Pebble syncs our log
before it creates any table. The tree now calls for that sync before it
lists a flush in its manifest.

**The clock was a merge operand too,** and is now in the manifest. Each batch added one operand with its log position and the clock entries that it
raised. A key for each origin would nearly double the memtable inserts; a periodic checkpoint would leave a snapshot
not knowing its own clock.

**Own edits are copied out when their segment leaves the window,** not written twice. A write syncs one file.

**The window is S2, and kept own edits are zstd.** With zstd, compressing the window was 8% of a member's CPU on a real
machine; with S2 it was 3%. S2 takes about 139 bytes an edit against 89, so 8 GiB holds about 60 million edits, which is
still more than the store has records. The zstd window is at `first-working`.

**The tombstone count is counted on demand.** An edit that replaces a tombstone takes it off the queue blindly, and
two may do so at once, so a running count would drift.

## What stayed dear

Trimming a tombstone read its record, because only a read could tell that nothing else was in it. At 5% deletes that was
11 to 13% of a member's CPU, and about 600 disk reads a second on a 4 GiB machine. Inserting into the memtable's skip
list was 2 to 4 µs an edit, nearly all cache misses. Those two, and compaction, are why Pebble was replaced.
