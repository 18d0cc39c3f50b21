# Send a state delta's records in columns

2027-01-04. In force. On link 3 the columns are not compressed, since they hold [values as their origin encoded them](../docs/protocol.md#storage). On link 4 they are again: small patches repeat each other, and it halves their bytes.

This is about the bytes of a [state delta](state-deltas.md).

A twentieth of the size had cost 1.24 times the compressed size of the records, where 1.3 is allowed. But counters, times and job numbers are longer at 40 million,
and the lab has two authors where a network has 600, each named by eight bytes that do not compress. So we packed parts of 500 records as they would be. Bytes
a record, under zstd at its fastest, from a throwaway program; the records alone compress to 73.8.

| | 2 authors | 600 authors |
| --- | --- | --- |
| each record's key, dots and value together, as at `7343b53` | 99.3 | 110.1 |
| **values in one frame and the rest in another, with an origin as its place in the snapshot's clock** | **89.9** | **92.5** |
| three frames: shapes, numbers and values | 91.8 | 93.7 |
| the chosen way, in parts four times as large | 88.4 | 91.0 |

Random counters among the text spoil zstd's one table of codes. Larger parts, or its next level, would save 1.5 bytes more and hold the sender's core for longer. The old form would have
missed the limit, at 1.35 and 1.49. Columns came in `91f604e`, with a new kind of call, so that old and new members refuse each other's transfers at once.
