# Code the log's blocks as frames, and end large writes on a page

2027-01-09. Replaced by [packed batches](packed-batches.md) from disk number 4, but for the padding.

**The problem.** An edit wrote 307 to 314 bytes, against a target of 260. In `bench feed` the log's window had 108, its own stream 4, the pages that syncs write again 39, and the store the rest.
A batch has about 150 bytes. S2 removed what repeats, but could not shorten an origin, a counter or a key's digits.

**The measure** is `bench feed --records 2500000 --memory 80MiB --duration 30s`, old and new side by side with one seed on a busy Xeon, two cores each, and then with the cores swapped.
Such a pair agrees to about 1%, where runs in turn differ by 20%. The seed moves the bytes by up to 15, since a compaction falls inside the 30 s or outside.

`bench feed` never trains a second dictionary, and the seed's has seen only the founder's job names. So its values are 14 bytes longer than in `bench depot`, and nearly all begin alike.
Coding a value against the one before would have gained much there, and nothing anywhere else. For these entries we trained the seed's dictionary on the stream's names too, in a build that was not committed. Its wire bytes, 77, are then close to those of `bench depot`.

## What changed

[An earlier trial](compress-the-log.md#fewer-bytes-of-log) found the links' coding no better than S2 within one block. It spent a whole time, a dictionary's dot and an author on each origin's first batch, which in a block is most batches.

- An origin's first batch is coded against the batch before it, and an origin is its member's number and five bytes.
- A key keeps the last one's mask if it can, and a difference between two digits takes half a byte. Links gain from this too.
- A block is cut at 16 KiB of coded bytes, so it has about 180 entries where it had 100. It still needs no other block.
- A write of many entries is padded to the end of its page, by 3 KiB at most. That costs 1.2 KiB of log on average, and usually spares the next sync 4 KiB. The padding is not zeros, since a sector of those marks a torn write.

| two pairs | before | 80d5d20b |
| --- | --- | --- |
| bytes written an edit | 292; 306 | 265; 280 |
| wire bytes an edit | 77.1; 77.1 | 70.9; 70.9 |
| µs an edit | 16.1; 15.2 | 16.0; 15.2 |

The coding and the padding were not measured apart. By arithmetic the padding has 8 of the 27 bytes.

## What it first cost

We had looked only at writing. Reading is what a start and a long replay do, and it had become three times slower. These are the least of four runs over one real segment.

| ns an entry | to write | to read |
| --- | --- | --- |
| S2 | 354 | 251 |
| frames | 316 | 737 |
| with no hashing, and a decoder that is used again (6207db75) | 241 | 379 |
| and quicker short numbers (145c7c57) | 227 | 297 |

A link leaves out the hash that a batch follows, since the reader can work it out. In a block that saved 1.5 bytes an edit, and made both ends hash every batch.
A start after SIGKILL took 0.42, 0.45 and 0.45 s, against 0.42, 0.42 and 0.39.

## Not built

| | |
| --- | --- |
| One run of coding across a segment | It would save about 15 bytes more, but one bad block would take all that follow. |
| Writing sectors past the page cache | The count of bytes would fall by about 30, but a flash disk still writes a whole page for each. |
| Framing a block of a few large batches | It would shorten the log of a bulk load, whose replica has no processor time to spare against [Valkey's](against-other-replicas.md). |
