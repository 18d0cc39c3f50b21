# Serve crews first: turns on the core, a window on the line, one reader for watches

2027-01-08. In force, but [the lobby](lobby.md) has changed connections and watches.

## The problem

On one core, whatever could fill the core or the line made the crews wait. `depot-lab bench crews` has a scene for each case. There were three causes.

- **Go's scheduler.** It gives each goroutine 10 ms, and reads the sockets only that often while any can run. A read and a save need the core about ten times.
- **The log's order.** A crew's edit leaves behind all the bulk that was saved before it, and nothing tied saving to sending.
- **Each watch read the whole log,** and woke every second to check its token.

All figures are single runs of 15 to 30 s on a shared virtual machine, with the member on one core and all else on three. Read them as ratios.
There, the first touch of a huge page takes about 6 ms, so a run whose heap is still growing has a long tail.

## The core

The scene is `readers`: four scanners, an export, a backup and a digest, all at once, beside 25,000 edits a second from a peer. Each row adds to the one before.

| | a crew's p50, ms | p99, ms | keys scanned a second | keys digested a second |
| --- | --- | --- | --- | --- |
| before | 85 | 490 | 22,500 | 83,000 |
| calls take turns in slices of 1 ms, with a look at the sockets between | 25 to 27 | 132 to 241 | 31,000 to 34,000 | 42,000 |
| `sched_yield` before each look | 14 | 72 | 28,000 | 50,000 |
| slices of 0.25 ms, and a page's items allocated once | 6 to 8 | 63 to 220 | 21,000 to 35,000 | 30,000 to 40,000 |

With no stream, four scanners alone gave a crew a p99 of 347 ms before and 53 after, and read 44,000 and 94,000 keys a second. A digest alone gave 51 ms and 14, and fell from 325,000 keys a second to 250,000.

Resting between slices, as background tasks do, was not tried for calls: the shortest sleep is a millisecond, which would halve a lone scan.
Waiting for an eventfd that is ready makes Go read the sockets at once, and idles nothing.

The second step was a surprise. A trace showed syncs of a millisecond taking five, with slices of scans running meanwhile. The thread that makes the call needs the same core,
and the kernel does not take it from a busy thread at once.

What is left of the tail, in traces: page faults, collections, and the conflict index sorting its suspects (26 ms at one go).

## The line

The scene is `batches`, with 9 members on 100 Mbit/s. The window and the turns were measured only together.

| | a crew's p50, ms | p99, ms | its edit everywhere at p99, ms | bulk edits a second |
| --- | --- | --- | --- | --- |
| before | 165 | 368 | some were never sighted | 38,250, more than the line carries |
| with both | 7 | 55 | 754 | 22,000 |

A fixed window cannot suit both 2 kB documents on a fast line and small records on a slow one, so it follows how long batches wait to leave.
A batch still holds the write lock for all its ops.

## A surge from peers

Three cores cannot make edits faster than one applies them, so the scene `peers` holds the links for 4 s at a time. A lasting excess has not been measured.
With live frames cut at 16 KiB, not 128, and readers taking turns, a crew's p99 went from 137 ms to 29, and the most edits delivered in a second from 147,000 to 239,000.
The sender was at its limit in both runs, and made 33,000 and 46,000 a second.

## Too many calls

The scene is `calls`. Four tokens offer three times the capacity, one of them 70% of that.

| | connections | served, of capacity | least token over most | probes failed |
| --- | --- | --- | --- | --- |
| turns by token | 3,500 | 89% | 1.00 | 0 of 38 |
| before | 19,000 | 38% | 0.19 | 9 of 9 |
| turns by token | 19,000 | 8% | 0.21 | 7 of 8 |
| calls get as long as unqueued work took; a newcomer's search for a place is constant time | 19,000 | 22% | 0.16 | 9 of 10 |
| calls get four times that (dropped) | 19,000 | 14% | 0.13 | 9 of 9 |
| instead, a connection over the limit is refused after 0.5 s | 19,000 | 68% | 0.92 | 9 of 9 |

Turns alone made the storm worse. The first guess, that queued calls lacked a share of the core, was mostly wrong: the quicker the refusals, the more of the
clients' calls go to connections that have no place. With the pause no crew's edit failed, where 221 had. **Beyond the limit of connections, probes still fail.** A refusal costs about as much as an answer,
its client calls again at once, and probes are lost with the others in the kernel's backlog. The cure is to close nothing: keep waiting connections outside `net/http`
at a few kB each, look at their first bytes, and give out places by token. That needs a descriptor for each, and has not been built.

## Watches

Before, 255 watches took 20% of the core, and the rest were refused. They now follow the hub that served edges' pulls, which became package `fanout`.
A stretch touches only the followers that have items, and one timer checks all their tokens. In a profile with 5,000 watches, the hub took 1% of a core, the timer 0.3%, and the handlers 3%, opening included.
Each watch still has a connection of `net/http`, and 5,000 added 470 MiB of resident memory with the collector's slack.

## A second pass

[The lobby](lobby.md) has since changed the last two sections. These are three runs each, in turn, on an otherwise idle machine of 32 cores, with five scenes sharing its disk.
The later build also has other work on links, the log and the store.

| | before | after |
| --- | --- | --- |
| a crew's p99 beside four scanners, ms | 16; 19; 47 | 11; 15; 17 |
| keys that they read a second | 29,000 to 43,000 | 54,000 to 61,000 |
| a crew's p99 beside all the readers and a peer, ms | 56; 94; 110 | 14; 19; 25 |
| a crew's p99 beside batches, ms | 48; 50; 73 | 15; 20; 22 |
| keys that a lone `verify` digests a second | 175,000 to 237,000 | 288,000 to 363,000 |

**The scanners' 53 ms was mostly the lab's.** On three cores its crews waited behind its own scanners' decoding. With the scanners in other processes the p99 was 7 ms.
The lab now adds a processor for each reader, which alone took one build from 50 ms to 15. Before we saw that, two changes had failed to move the figure.

The changes, with single runs on the busy machine:

| | what it gained |
| --- | --- |
| A scan reuses its page, copies no item to the heap, and makes no cipher for each context | a third of the garbage; nothing seen in the p99 |
| A batch's records are read once, in slices and before the lock; and long calls rest after a slice of over 2 ms, while small calls keep coming | together, 56 ms to 20 beside batches |

### A lasting excess from peers

`depot-lab bench feed --rate 300000 --batch 50 --frames 2000 --memory 250MiB`, for 10 s. Each row adds to the one before. The lab's cores were full too, and by a trace it added about 15 ms to the median.

| | a crew's p50, ms | p99 over a bare sync, ms |
| --- | --- | --- |
| before | 49 | 138 |
| a lone call takes no turn even while links wait | 47 | 86 |
| links no longer get as long as all unqueued work took | 39 | 78 |
| syncs on a full core are 5 ms apart, not 15 | 31 | 71 |
| the sockets are read after each class, and a late flush takes turns | 33 | 63 to 65 |

On the idle machine, offered 500,000 a second, it applied 204,000 to 250,000. A crew's p50 was 17 to 18 ms, and its p99 **39 to 41 ms over a bare sync, which misses 20.**
Both the read and the save often wait for a sync, and each sync takes several turns of the core.

A real member was also given a ninth of its core for 42 s. `depot_propagation_lag_seconds` rose to 7, and was 0.06 within 5 s of the end. No edit failed.
**The condition `falling_behind` showed in neither run,** at lags of up to 16 s. It goes by neighbours' summaries, which we think wait in the same sockets as the edits.
That was so, and the lag now includes their wait. A member with about a twentieth of its core then said `falling_behind` after 25 s, when it was 9 s behind.
