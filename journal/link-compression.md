# Compress edits on each link, and not once at their origin

2027-01-04. Replaced by [encoding each value once](encode-once.md).

In this entry, `rate` was a benchmark of 16 one-core members that shared 25,000 edits a second.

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

Links have since gone from one stream each to [compressing each frame alone](one-encoder-for-all-links.md), so a frame
now costs about what the middle column shows for its size.

## The part that was kept

A member that makes thousands of edits a second does have dozens in each linger, and sends the same ones to all 8
neighbours. From 8 KiB, about 25 edits, they go in a frame of their own, and a link that has the same frame as the last
reuses its compressed bytes. Nothing changes on the wire or in the log. On the busiest member of
`depot-lab bench rate --rate 12000`, sending was 15.6% of the profile with a stream for each link, and 7.5% with frames
alone and this change: one run each. Of the 4.8% that was still compression, 1.5 points were for its own edits.
