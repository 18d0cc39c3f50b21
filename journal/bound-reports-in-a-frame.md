# Bound the reports in a frame

2027-01-04. In force.

This followed the change to [reports as differences](reports-as-differences.md).

A receiver used to refuse a frame whose reports came to over 25,000 entries, since a few bytes could repeat a long clock. `314f79e` removed that check and its test, as a repeated clock now shares its blocks.
That was wrong: each report still copies the list of blocks, and each entry may copy a block, all under gossip's one lock. A receiver now holds the sender to both of its bounds, 25,000 entries and 2,048 reports.

These are single runs of parsing and hearing one frame, on a link that had already carried a clock of 25,000 origins. Bytes are after zstd, and memory is what was allocated, nearly all of it garbage.

| the frame | bytes | at `6a2452c` | with the bounds |
| --- | --- | --- | --- |
| a million reports that change nothing | 1,160 | 2.5 s, 4,832 MB | refused in 8 µs |
| 20,000 that change an entry in each of 97 blocks | 908 | 12.9 s, 5,343 MB | refused in 7 µs |
| 2,048 that do so in 12 blocks, about the worst that is allowed | 43 | 0.22 s, 76 MB | 0.17 s, 76 MB |

The last is still much for 43 bytes, and is 402 MB after a clock of a million origins. Nothing bounds the origins that a member may name, nor how often it sends; a subverted member is [outside what we withstand](../docs/deploy.md#security).
