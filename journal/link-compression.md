# Compressing on each link, or once at the origin

**The problem.** Each edit crosses one link for each replica, and is compressed for each crossing. If its origin
compressed it once, and relays passed those bytes on, nearly all of that CPU would go. But an origin can only
compress together what it made within one linger, where a link carries many origins' edits.

`7e0fa4f` has the packing for the second design and a benchmark of both; the next commit removes it. It was never
wired into the links. It uses the lab's records, encoded as real edits, with zstd at its fastest. Times are the range of three
runs on one core of a busy machine, for each edit. Bytes leave out TLS.

| edits together | a stream on each link | once, at the origin | once, with a trained dictionary |
| --- | --- | --- | --- |
| 1 | 136 bytes, 7.6 to 9.8 µs | 324 bytes, 1.0 to 2.1 µs | 125 bytes, 10.1 to 11.6 µs |
| 4 | 116 bytes, 3.6 to 4.4 µs | 166 bytes, 3.1 to 3.9 µs | 101 bytes, 4.5 to 5.3 µs |
| 16 | 99 bytes, 2.7 to 3.0 µs | 123 bytes, 2.4 to 2.5 µs | 95 bytes, 2.5 to 3.6 µs |
| 64 | 95 bytes, 1.7 to 2.5 µs | 100 bytes, 1.4 to 1.9 µs | 92 bytes, 1.7 to 2.7 µs |
| 256 | 93 bytes, 2.2 to 2.3 µs | 94 bytes, 2.0 to 2.3 µs | 91 bytes, 1.6 to 2.2 µs |

The first column's time is paid for each replica, and the others' once in the network. Opening took 0.2 to 1.8 µs in all three.

**We compress on each link.** At Hollin an average depot makes 42 edits a second, so it has one or two in a linger:
up to 324 bytes an edit, where 130 are allowed. A link at the same moment has some 50, at under 100 bytes.
The origin's way would save each replica about 2 µs an edit, for three times the traffic.

A dictionary rescues the bytes, and was better than we expected. But it was trained on the very generator that it
then compressed, and a store of opaque values would have to train, distribute and version one while running. The log
would also have to keep the parcels, for relays and replays. That is a second protocol, for 2 µs.

Links have since gone from one stream each to [compressing each frame alone](real-machines.md), so a frame
now costs about what the middle column shows for its size.

## The part that was kept

A member that makes thousands of edits a second does have dozens in each linger, and sends the same ones to all 8
neighbours. From 8 KiB, about 25 edits, they go in a frame of their own, and a link that has the same frame as the last
reuses its compressed bytes. Nothing changes on the wire or in the log. On the busiest member of
`depot-lab bench rate --rate 12000`, sending was 15.6% of the profile with a stream for each link, and 7.5% with frames
alone and this change: one run each. Of the 4.8% that was still compression, 1.5 points were for its own edits.

## What the compressor could not see

In a frame, one origin's batches come in runs. Their counters rise by one and their times by a millisecond or none, but zstd finds only repeats, so each cost a few bytes.
Each batch also followed its length, which its contents give anyway. Since `a8c5ac2` a frame has no lengths, and within a run the eight bytes after the origin are sent
less those of the batch before. Both ends do that in place. Outside a run nothing is subtracted, so a link with many origins loses nothing.

| `rate --members 6 --skew 3 --rate 15000 --duration 6s`, one run each | wire bytes an edit |
| --- | --- |
| as it was | 107.2 |
| steps | 105.1 |
| steps, and no lengths | 102.8 |

On frames of 50 made-up edits, putting all the values after all the heads saved one byte more for a copy at each end, and zstd's next level saved 0.3. Neither was built.

With no lengths, a receiver walks each batch twice: to find its end, and to parse it. At `6a2452c` the first walk took 51 ns an edit and the second 227 (three runs, frames of 64), of the 9,240 that `BenchmarkMembers/600` took (one run).
Half a percent is less than runs differ by. To save it the replica would have to trust its caller that a parsed batch and the bytes it logs agree, so both walks stay.

## A book of phrases

We had turned down a dictionary as a second protocol, for no gain in time. Then the store got [a compressor that learns](phrase-books.md), as quick as S2. On a link it needs no distributing: each member learns from what it sends, and
gives a peer the book, about 30 kB, before the first frame that uses it. Nothing is kept, relayed or versioned.

A throwaway program packed the lab's edits, each with a dot that it replaces, from 75 origins. One run; the times are to pack and to unpack one edit.

| edits in a frame | zstd | S2, when hurried | phrases | phrases, with 4 MB touched between frames |
| --- | --- | --- | --- | --- |
| 2 | 225 bytes, 8.0 µs | 255, 0.6 | 125, 1.0 | 2.8 µs |
| 10 | 151, 3.4 | 193, 0.8 | 116, 0.8 | 1.5 |
| 56 | 117, 2.1 | 162, 0.8 | 115, 0.7 | 0.9 |

Learning the first book took 11,000 edits and 60 ms. After about each megabyte a link packs one frame both ways, and uses phrases only if they take under 115% of the bytes, so other kinds of data are
packed as before. Long frames stay with zstd unless the core is short, since a catch-up is judged by its bytes; short ones then [stay with S2](slack.md#twenty-slower-machines). Only a link that carries 200 kB a second teaches the book: at first any did, and in `wide` that took 6% of the machine.

**Cold caches ate most of the gain.** On real one-core machines, where other guests empty the cache between two frames, links cost only 17% less than with zstd, the store's flushes spent twice as long packing, and its reads a fifth longer
unpacking (profiles of ten members each). A book is 64 kB to read and 256 to write, and is used at random. We first blamed the processor for making loads wait for stores, and rewrote both loops: packing got a sixth slower, and that was not committed.
With 96 MB touched between frames, an edit took 3.7 µs to pack and 1.1 to unpack there, against zstd's 5.5 and 0.9. Reading the book through in order first makes that 2.3 and 0.3 (`5b42afa`, two runs each).
