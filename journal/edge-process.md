# Fold an edge's outbox into an overlay for each key

2027-01-08. In force.

An edge must answer as a member does, hold 800,000 records in 128 MiB, and take writes through days with no link. The model of edges kept its
outbox in a list and replayed it at each read. That is quadratic for a counter which a crew keeps adding to, and holds the outbox in memory.

## What was chosen

| question | options | chosen, and why |
| --- | --- | --- |
| Who judges a write? | a second set of rules; a whole replica for the prefixes; the member's own drafting | The last. Each version is renamed to its label, and `document.Prepare` runs against a frontier that lacks nothing. A replica would need an origin, and so a place in every clock |
| How do reads see pending writes? | replay the key's operations; fold them | Fold. An overlay is a set of the names touched, and what is left of those. It stays true when its operations are made, so only a loss or new prefixes make the edge work it out again |
| Where is the outbox? | its own log; in the view's tree | One tree behind the members' log. An install is then one ingest with its clock and receipts, a write has the log's two copies, and a watch is a cursor |
| How does `depot edge outbox` reach it? | through the API; by reading the folder | The folder. It is needed most when the edge cannot run, and an edge's tokens have no right to administer |

Only the chosen ones were built. `TestAWriteToABusyKeyCostsNoMoreAsTheOutboxGrows` holds the overlay to its purpose.

## Figures

One member, one edge and the Go client each had one core of a shared machine, over loopback. There were 800,000 records of about 130 bytes, half of them
documents. Keys were drawn from a Zipf distribution, each plain read was checked, and each run of 2 or 3 seconds followed a fresh fill of the edge. An edit is a read and a write.
The edge was pushing and pulling meanwhile.

| calls a second | the edge, worst of 3 | the edge, best | its parent, worst | its parent, best |
| --- | --- | --- | --- | --- |
| reads, 8 clients | 9,600 | 18,500 | 17,700 | 23,500 |
| edits, 1 client | 500 | 970 | 440 | 820 |
| edits, 32 clients | 2,700 | 3,700 | 4,200 | 4,800 |
| increments of one counter, 32 clients | 4,000 | 4,600 | 5,800 | 7,500 |

| the edge's peak resident memory | MiB |
| --- | --- |
| in a fill, which took 6.7 to 7.6 s (worst of 3) | 66 |
| under the loads above (worst of 3) | 88 |
| in a comparison of every record, under load (one run) | 92 |
| with 59,700 writes pending, 231 of them of 1 MiB (one run) | 94 |

That outbox emptied in 21 s. An idle edge took 2% of a core while it counted its conflicts.

## What failed

- **Storing every change as a merge operand** (up to 1e5557ee). The tree shortens a key's chain of operands only for callers that have a long form, so each read
  folded the whole chain. One counter took 970 increments a second, and 73 after 17,000 more had come from the parent. Storing the whole record for one
  change in eight gave 4,000 to 4,700. Reads moved to snapshots in the same commit, which was for writers' sake and was not timed by itself.
- **Judging a batch op by op.** A test gives one random history to a member and to an edge, and compares every answer. It found that a member checks all
  preconditions first, and that the answer to a delete must not be an empty context. One difference stays: after a restart or a move an edge has
  two running sums, and may accept a context that a member finds mixed. So would a member that had restarted.
- **One stream for each home.** A write that followed a stuck one joined the stream of all new writes, and stopped it. Such writes now take a second stream.
- **Waiting for a push's last operation to be durable.** When the disk failed, that one never was, and the acknowledged ones before it never left.

## What is left open

- A receipt has no hash of its stream. An edge that is resumed with every clock frozen uses its labels again, and the home takes the new operations for repeats.
- A restored disk is noticed only by its receipts, so until a parent answers, a retry with no session is a new write. Doubting every retry after each
  start would instead refuse honest ones at every edge that restarts offline.
- A flushed operation has one copy. Damage to it stops its stream, and the status says `outbox_damaged`.
- Retired origins leave an edge's clock only at a comparison.
