# Put packed batches on the links next, and only then change the tables

2027-01-10. In force. The steps for links [are done](packed-links.md), but the codebook is no record.

**Where it stands.** The aim is an edit that has one form, and costs a member a quarter of the 26 µs that [it did](where-the-time-goes-in-3-0.md). The form [exists, and is in the log](packed-batches.md). Links, the log's tail in memory and the memtable do not have it.
The store's own changes took about 0.4 µs off an edit in `bench feed`, which is within the noise of a whole run.

This is one profile of 45 s, from just before links became cursors: `depot-lab bench feed --members 29 --frames 1200 --outlets 27 --own-rate 42 --serve=--linger=23ms --records 2500000 --memory 256MiB`. It has plain values and no index, and no compaction fell inside it.

| | µs an edit | after the steps below, by estimate |
| --- | --- | --- |
| decoding frames | 0.54 | 0.2, to unpack |
| coding frames | 0.51 | 0.05 |
| packing for the log | 0.47 | 0.05 |
| the rest of writing the log | 0.44 | 0.4 |
| delivery, with the memtable | 1.90 | 1.9 |
| flushes | 0.66 | 0.6 |
| reading suspected conflicts | 0.56 | |
| clients' calls | 1.38 | |
| the rest: TLS, the kernel, wakeups and the protocol | 6.2 | |
| all | 12.7 | |

**So the store is no longer what stands in the way.** The steps below gain about 1.3 µs. Half of the time goes on moving frames and waking for them.

## The steps

1. **Let a link carry packed batches.** It needs three kinds of item: a codebook, a switch to one by its ID, and a batch. Send the hash that a batch follows only where its origin's cursor has been placed.
   The reader keeps each origin's last hash, as `frame.Decoder` does, and unpacks before `Engine.Deliver`. Bound the codebooks that a link may hold, to four or so. Measure thin lines again, since an edit grows by 7 to 9 bytes.
2. **Keep the packed bytes beside the plain ones** in `wal.Entry`, with their codebook, from intake to the tail. `blockPacker.appendPayload` then copies those whose codebook is the block's, and packs the others.
   `Selection` should yield them without unpacking, and a lane copies those whose codebook the peer has. A batch of over 16 KiB is plain in the log, so pack that once for all links, or send it plain.
3. **Give the cluster one codebook.** Without this, step 2 copies nothing. Let the member that trains dictionaries publish its packer's codebook under a reserved key, when `Packer.Wasted` says so and at most once an hour. The others take the newest with `NewPacker`.
   No batch waits for it, since links and files carry their own copies. Counters and times grow by about a byte each as it ages.
   **A log's block has one codebook now.** While a cluster changes over, or a member returns with an old one, pack the minority again.
4. **Delete `frame` from links.** The log's framed blocks, and the copy for links with 3.0, go with support for 3.0. An edge's log must then write plain blocks.
5. **Drop the plain bytes from the tail,** which then holds about twice as many seconds. Watches and the feed must first unpack for themselves, and only the keys that they want.
6. **Make changes outside the write lock.** An edit's operand depends only on its batch, but for `recentRemovals.sift`. `parsedFrame.parse` could make it, so links would share that on several cores. Delivery is the one serial part of catching up.
7. **Only then consider packed edits in tables,** with the log as the memtable. That needs a fold from packed edits, keys that sort without being spelt out, and a codebook for each table. Prototype it with indexes, conflicts and tombstones, which [the first prototype lacked](coded-memtable.md#why-not-the-log-as-the-memtable).

## Also unmet, or not measured

- **Running sums** are most of a document that has been incremented at many depots: [2.8 kB after 1,000 patches](splice-changes.md), with each origin and author spelt out. A table's words do not reach them.
- **A start** flushes all that it has replayed, which is half of its time, and so bounds the memtable.
- Nothing here ran with 40 million documents, with a seventh of a core, or against Valkey. Catching up was timed only on a crowded machine, at 4.3 µs an edit with no index, against a target of 2.5 with one.
