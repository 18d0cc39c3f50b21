# Sync less often on a busy disk

2027-01-04. Withdrawn: it served only the latency targets of `wide`, which [no depot resembles](stand-ins.md), and most of it was deleted in `0edcb68`. The log still allocates ahead, and rounds still share syncs.

In this entry, a *stage* is an incoming state delta, and to *land* it is to install it.

**The problem.** With 600 members on one disk, `wide` had a p99 of 2.7 to 4.3 s and a median save of 200 to 280 ms. With the folders in
memory it had 664 ms and 4 ms. Yet 600 small programs could make 14,000 synced appends a second on that disk, and the members wanted about half of that.

## What the syncs waited on

The kernel's stacks of the blocked threads said: about 300 of the 600 were in `wbt_wait`, the block layer's limit on writes in flight, and 50 were
writing an inode. The file system has no journal. A sync is three requests, one after another: the data, the inode and a flush of the device's cache. An append
that needs new blocks adds up to two, for the maps of free space.

The disk had two states. In one it took 20,000 to 30,000 requests a second at 0.3 to 0.9 ms. In the other it took 10,000 at over 2 ms, and stayed there,
since every member then always had a sync waiting. A wave of compactions was enough to tip it over. We think that the slow state is a convoy, in which
the limit lets writers go in batches, and each batch waits for its slowest thread to get a core. We did not prove that.

A member synced about 12 times a second: for its watch at every tick, for each own edit, for each round, for each status call, and for its tables.
A blocked sync holds up neither its Go thread nor its relaying.

## Options for one sync

Six hundred processes, each writing 20 kB and syncing as fast as it could for 4 s. One run each, on the 32-core machine.

| | syncs a second | requests for each | |
| --- | --- | --- | --- |
| append | 14,000 | 3.8, and 5 when the disk is not full | as it was |
| over zeros | 11,500 | 2.9 | writes every byte twice, and recovery must tell old bytes from new |
| **into blocks from `fallocate`** | 17,000 | 3.0 | chosen, though with the file's size kept: no change to the format or to recovery |
| `O_DIRECT` over zeros | 22,100 | 3.0 | as over zeros, and replays would read from the device |
| `O_DIRECT` into blocks from `fallocate` | 15,300 | 2.9 | on another machine 22,400, against 18,300 without `O_DIRECT`; not built |

None is twice as good, so the answer had to be fewer syncs. On a file system with a journal, allocating ahead saves no commit; we did not measure one.

## What was kept

`wide`, one run each, on hosts that differed. They show direction, and no more.

| | commit | p99 | median save |
| --- | --- | --- | --- |
| before, with 20 s timed | `4da12de` | 4,550 ms | 358 ms |
| blocks allocated ahead; a watch lets a tick's links finish, with 20 s timed | as `6b9f1e1` | 3,419; 3,839 | 230; 268 |
| a rest after a slow sync; fewer tables | `4db30bc` | 3,612 | 54 |
| short turns on the core; fewer compactions; less garbage | `818aaf7` | 2,341 | 11 |
| staggered compactions; a longer rest; rounds and status share syncs | `4eaa48b` | 1,494; 1,030 | 9; 7 |
| a watch syncs only every few ticks | `d49b554` | 829; 855; 825 | 6 |

**The log rests after a slow sync,** for six times the mean's excess over 5 ms, and 0.6 s at most. Only watches, clocks and status wait for that.
A client's write or read syncs at once, and serves them too. The first bound, 0.3 s, did little: a sync in the slow state took as long as that.

**Rounds and status wait up to a quarter of a round for somebody else's sync,** if there has just been one.

**A watch keeps a gap while [the linger is stretched](stretched-linger.md#what-was-kept):** three ticks, and 220 ms at most. That halved the requests, from about 26,000 a second to 14,000.
**It costs about 110 ms at the median,** which is wasted if the disk has room. A rest of 16 times the excess over 3 ms did as well without it in one run (728 ms), but left the
disk as close to tipping, and would delay every watch on a disk that is slow by nature.

**A syncing thread asks for short turns on the core** (`sched_setattr`, Linux 6.12 and later), and so runs as soon as it wakes. In the small programs, with the cores
nine tenths busy, a sync's p99 fell from 21.7 to 1.2 ms. It was not measured alone in the lab.

**A small store makes fewer files.** One no larger than its memtable was rewritten after nearly every flush, into eight tables, and by all members at about the same time.
It may now hold up to 8 MiB more before a compaction, and each member's first comes at a different time. A store of many memtables is hardly changed.

Nothing is acknowledged, shown or reported sooner than before. All of these only make a caller wait longer for the same sync.

## Wrong guesses

- *Each sync is a commit of the file system's journal.* There is no journal.
- *A stage can close its chunks by time.* Two tests rightly refused: a quick transfer then lost everything in a crash. It goes by size still.
- *The old code always misses by seconds.* On a host that kept nobody waiting, `7343b53` had a p99 of 1,453 ms. The host matters as much as any one row above.
