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
| a page of the feed | 2.3 ms | 214,605 |
| the same with `include=doc` | 10.0 ms | 302,192 |
| the same with that and gzip | 10.8 ms | 17,965 |
| a scan of keys alone | 6.4 ms | 20,031 |
| the same with gzip | 7.4 ms | 2,284 |

A scan of documents' keys still merges each, since only that tells whether it exists. Contexts and tags do not compress, and are most of what gzip leaves.

With one real member taking 20,000 other edits a second, and it and its Python clients on the same four cores, 115 rounds of a read of 1,000 documents and a conditional batch of them all went through.
At the median the read took 21 ms and the batch 65 ms, Python's time included.

## The feed

- **A page is whole batches,** so a position no longer counts edits. A page stops before a batch that would pass its limit, unless that is its first.
- **Documents are read as the page is made,** and not as it is sent, so that damage is a refusal and not a broken connection. One batch's documents can take a gigabyte, so those past 16 MiB are marked and left out.
- **A reader that waits** takes a watch's place and no read's, and looks at most every 10 ms.

## The archive

The example first took 13,500 to 15,000 small edits a second, where a consumer had managed 2,300, and 25,000 are needed. A profile showed that Python spent its time
in taking each document apart and writing it again, while the member, at 20 µs an edit, stood idle. Below, it catches up on 500,000 edits of uneven keys, of which nearly half add a part of four fields.
It shared two cores of a busy machine with the member, and its file was on disk. Each row is one run, but for the last, which is three.

| design | edits a second |
| --- | --- |
| as it was | 7,600 |
| the client writes JSON with one encoder, and reads times without `strptime` | 11,900 |
| SQLite is given the page as text, and has a write-ahead log and 256 MiB of cache | 27,000 |
| and the next page is fetched meanwhile | 38,900 |
| the same with SQLite's default journal and cache | 37,500 |
| **the same with a write-ahead log and the default cache** | 40,900 to 45,200 |

The large cache gained nothing, and went. The write-ahead log stays so that the archive can be read while it follows.

It then followed a million edits, was killed four times, and had each once, in the feed's order, with 799,733 documents equal to a scan's.
The writer was on those two cores too, and managed only 18,300 a second. An archive larger than memory was not measured: there each edit costs a read of its wagon's page.

## Scans backwards

No layer of the tree walks that way, and a second path through its blocks, memory tables, merge and checks for damage was not built.
A backward walk reads a window of keys forward instead, and gives them from the last. Among 800,000 documents, on two cores, the worst of three runs:

| | forwards | backwards |
| --- | --- | --- |
| 10 documents after a random key, at the median | 0.62 ms | 1.01 ms |
| the same, at the 99th percentile | 4.6 ms | 5.9 ms |
| every key, by `depot scan --docs --keys-only` | 12.7 s | 14.1 s |
