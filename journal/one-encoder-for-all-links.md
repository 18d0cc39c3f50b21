# Compress each frame alone, with one encoder for all links

2027-01-04. Replaced by [encoding each value once](encode-once.md).

In this entry, *starved* means overloaded.

Both changes here came from [runs on 60 real machines](real-machines.md) of one core.

**Eight compression streams do not fit in a cache.** Compressing for the links was 35% of a member's CPU, about 7 µs an
edit, against 2 µs in a loop: each link had its own 256 KiB table and window, all cold at every tick. One encoder for all
links, with each frame compressed on its own, brought that to 13%. The price is bytes, and it depends on the frame:

| edits in a frame | 1 | 6 | 16 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- | --- | --- |
| bytes an edit, one stream for each link | 140 | 112 | 103 | 101 | 99 | 98 |
| bytes an edit, each frame alone | 323 | 158 | 135 | 120 | 112 | 106 |

Bytes matter only at high rates, and there the frames are large: the real runs went from 100 to 106 bytes an edit. So the
linger now aims at 56 edits a frame. The streams are at `98ec316`, and were removed in `edc17e7`.

**S2 when ticks come late.** zstd for the links was 24% of a slow member's profile. A member whose timer is more than 2 ms late now uses S2 at
any load, as starved members already did at light ones. The zstd-only version is `e93486c`.

| | p50 | p99 | save p99 | wire bytes an edit |
| --- | --- | --- | --- | --- |
| zstd only, one run, with 59 machines | 348 ms | 2,799 ms | 774 ms | 108 |
| S2 when late, two runs | 297, 292 | 1,566, 1,156 | 438, 274 | 121, 120 |

That is too few runs to be sure of, and [a slower catch-up](one-long-replay-per-sender.md) flatters the second row. We kept it for the profile, and because the links have room.
