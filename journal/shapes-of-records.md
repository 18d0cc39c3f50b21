# Store a record's flags and dictionary as one byte

2027-01-09. In force.

**The problem.** After [the log was shortened](frames-in-the-log.md), an edit still wrote about 280 bytes. A record is written once by a flush and 0.55 times by compactions.
Of its 90 bytes, eight are the same in nearly all of a table's records: the count of words, two bytes of flags, and an envelope's tag and dictionary. Its time takes six more, of which a flush needs two or three.

**The choice** (66a124e9). A table lists up to 127 such shapes and one time. A value that has no shape, or finds the list full, is stored as before, so older tables read as they did.
[This had been turned down](cheaper-store.md#what-lost) since a parsed value could no longer share its entry's memory. But a cursor already copies each value to put its words back, so it is done there.

| | before | after |
| --- | --- | --- |
| `bench feed`, two pairs: bytes written an edit | 280; 279 | 251; 265 |
| the same: µs an edit | 17.0; 15.3 | 16.9; 15.3 |
| `TestSteadyEdits`, 2.5 million records: bytes written an edit | 140.6 | 127.7 |
| the same: most disk for a record, bytes | 202 | 184 |
| with 1.5 million, two pairs: the store's µs an edit | 2.64; 2.63 | 2.77; 2.82 |
| a read, µs | 15.4; 14.8 | 15.9; 14.8 |
| a page of 100, µs | 366; 382 | 383; 394 |

In the first pair a compaction probably fell outside the new program's 30 s. Each of the last two pairs shared one core. On different cores of that busy machine, a page had seemed from 8 to 40% slower.

## What lost

**Spending the saved disk on rarer compactions,** by raising `extraL0Percent` from 35. At 50 the settled store wrote 126.7 bytes against 127.7, and at 55 four minutes of `bench feed` wrote 255 against 260.
A partition already meets its limit on depth at about the time when its bytes are due. A run of 30 s would have shown more, but no real member would.

## What is left

Four minutes of `bench feed` with 2.5 million records wrote 260 bytes an edit.

| | bytes an edit |
| --- | --- |
| flushes of records | 73 |
| compactions of records | 40 |
| idempotency records, the queue of tombstones and the history of hashes | 15 |
| the log, its syncs and the manifests (not counted apart) | 132 |

[Quicker saves](prompt-saves.md) have since added about 7. With those, one pair of three minutes with 10 million records and `--memory 256MiB` wrote 296 before both changes and 262 after,
and a million documents 201 and 167. [`bench depot`](a-beat-for-fewer-edits.md#one-depot) writes 280, so the target of 260 is missed.
