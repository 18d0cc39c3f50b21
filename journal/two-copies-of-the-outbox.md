# An edge keeps its outbox and its state twice

2027-01-09. In force.

## The problem

An edge's storage assumed that everything could be fetched again. Clients' writes were logged twice, but once they were flushed only the tree's copy was ever read. The state that finds them had one copy. Testers showed that one bit could strand 591 of 600 writes ([Known11](bugs/bug-known11-one-bit-strands-the-outbox.md)), or stop both the edge and its export ([Edge15](bugs/bug-edge15-state-table-strands-the-outbox.md)).

## The options

Only the last was built. The others were rejected by argument.

| option | why not |
| --- | --- |
| Mend each table in its own way: streams from operations, the clock by a comparison | Each table adds a rule, and a damaged operation still has no second copy. |
| Keep the own stream from the oldest unreleased operation on | One write that waits pins every later one, and a write that is set aside waits for ever. |
| A second tree | It is a third thing to flush in step with the log, which already has a second stream. |
| **Checkpoints in the own stream** | Chosen. |

## The design

`edge/db` is told one fence. The keys below it are *kept*: the state, the idempotency records and the outbox. It gives them no other meaning, so a new table is safe with no code.

- Every batch is logged in both streams. A pull's batch has receipts and a clock as well as records, and splitting it would need a second atomic step.
- A checkpoint logs every kept key again, in small batches among the others. The own stream is kept from its first position on.
- A hole among the kept keys is mended from there. A tree that cannot be opened is begun again from there, and costs only the view.
- A scrub, at each start and every hour, reads both copies. A gap in the log's makes a checkpoint due.
- Either copy is rewritten once it is over twice the live bytes, so that work is in proportion to what has been written.
- If both copies of something are gone, the tree's metadata says so until the edge has dealt with it. A kill at any step only repeats the work.
- An install's tables bypass the log. They now carry its batch under one key, which the next start applies if a crash kept it from the log.

A folder of release 2.0 is converted by its first checkpoint, after which that release refuses it.

## What it costs

- The outbox takes twice the disk. A disk of 200 MiB held 360 photos of 200 kB before it said `disk_full`.
- Pulled changes are logged twice, and a start reads the whole outbox. Neither was timed.
- A checkpoint passes through the window, and so may reset a watch that is far behind.

## Wrong guesses

- A lost value looked the same as an empty one, and would have been sent as that. An operation now counts its values. Release 2.0's have no count, so after a loss those with an empty value are set aside.
- Keeping more made a full disk worse: the records of its own sent writes could no longer come back, and so nothing was released. See [Edge4](bugs/bug-edge4-full-edge-cannot-compare.md).
