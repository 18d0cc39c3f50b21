# Let each link learn a dictionary

2027-01-04. Replaced by [encoding each value once](encode-once.md).

In this entry, *hurried* means overloaded; a *book* of phrases is a compression dictionary, and a *learner* trains one.

We had [turned down a dictionary](link-compression.md) as a second protocol, for no gain in time. Then the store got [a compressor that learns](table-dictionaries.md), as quick as S2. On a link it needs no distributing: each member learns from what it sends, and
gives a peer the book, about 30 kB, before the first frame that uses it. Nothing is kept, relayed or versioned.

A throwaway program packed the lab's edits, each with a dot that it replaces, from 75 origins. One run; the times are to pack and to unpack one edit.

| edits in a frame | zstd | S2, when hurried | phrases | phrases, with 4 MB touched between frames |
| --- | --- | --- | --- | --- |
| 2 | 225 bytes, 8.0 µs | 255, 0.6 | 125, 1.0 | 2.8 µs |
| 10 | 151, 3.4 | 193, 0.8 | 116, 0.8 | 1.5 |
| 56 | 117, 2.1 | 162, 0.8 | 115, 0.7 | 0.9 |

Learning the first book took 11,000 edits and 60 ms. After about each megabyte a link packs one frame both ways, and uses phrases only if they take under 115% of the bytes, so other kinds of data are
packed as before. Long frames stay with zstd unless the core is short, since a catch-up is judged by its bytes; short ones then [stay with S2](one-cpu-budget.md#twenty-slower-machines). Only a link that carries 200 kB a second teaches the book: at first any did, and in `wide` that took 6% of the machine.

**Cold caches ate most of the gain.** On real one-core machines, where other guests empty the cache between two frames, links cost only 17% less than with zstd, the store's flushes spent twice as long packing, and its reads a fifth longer
unpacking (profiles of ten members each). A book is 64 kB to read and 256 to write, and is used at random. We first blamed the processor for making loads wait for stores, and rewrote both loops: packing got a sixth slower, and that was not committed.
With 96 MB touched between frames, an edit took 3.7 µs to pack and 1.1 to unpack there, against zstd's 5.5 and 0.9. Reading the book through in order first makes that 2.3 and 0.3 (`5b42afa`, two runs each).
