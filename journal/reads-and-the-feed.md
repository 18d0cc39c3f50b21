# Read many keys one by one, and only the edited ones from a pinned moment

2027-01-08. In force.

**The problem.** Reading 1,000 keys took 6 to 24 times as long as writing them, since only writes had a batch. And a batch had no conditions, so one part could be moved to two wagons at one depot.

## Many reads of one moment

| option | why not |
| --- | --- |
| hold the write lock | a read of 1,000 cold keys would hold up every save |
| read each, and begin again if any was touched | keys share 32,768 slots. At 25,000 edits a second, 10 ms of reading meets 7 false alarms on average, so it would never end |
| read all from a pinned walk | a seek is several times as slow as a read by key, which has the filters and the cache of hot keys |
| **read each, pin a moment, and read again from it only those that were touched** | chosen: it neither waits nor repeats |

Only the last was built; the figure for false alarms is arithmetic. The same arithmetic rules out beginning a conditional batch again when a slot has moved.
So the write lock's holder reads those few records again, and compares their hashes. A wide record has no hash, and its batch does begin again.

## Measured

`go test ./internal/api -run xxx -bench ThousandReads`: 1,000 of 20,000 small documents, over loopback, on four cores of a shared machine.

| call | time | bytes |
| --- | --- | --- |
| 1,000 single reads, in turn | 145 ms | |
| one `POST /v1/read` | 9.6 ms | 233,209 |
| the same with gzip | 11.1 ms | 88,279 |
| a scan | 8.4 ms | 232,364 |
| the same with gzip | 9.1 ms | 88,555 |
| a scan of keys alone | 6.4 ms | 20,031 |
| the same with gzip | 7.4 ms | 2,284 |

A scan of documents' keys still merges each, since only that tells whether it exists. Contexts and tags do not compress, and are most of what gzip leaves.

Scans backwards were not built. No layer of the tree walks that way: its blocks, its memory tables, its merge and its checks for damaged ranges would each need a second path.
