# Let a crowded record's writes go before its reads

2027-01-10. In force.

## The problem

After a burst of 3 s on one record, it often stayed down under a load that it had served before, and took other keys with it.

An edit is a read and then a write. Each edit that is between the two will leave a sibling, and every call pays for every sibling. A burst put a thousand edits there, since each write queued behind the reads that had come meanwhile.
With a thousand siblings the core served fewer edits than the usual load, so the queue never drained. Large records already had a lock of their own, but its 64 places were filled by reads, and the writes that would have merged the siblings were refused.

The scheduler saw none of this. It starts 2,000 calls a second without a turn, and these took over a millisecond each, so they queued in Go's run queue, in front of other keys' calls.

## The design

A record is *crowded* if it has over 16 versions, and they come to 12 KiB with 64 bytes for each. Its writes take the key's lock, as a wide record's do, and so do its reads while it has a version from the last two seconds.

- All the waiting writes go, and then at most eight reads. So the edits in between become few, and the next one merges the siblings.
- In the scheduler, a token's writes have a queue of their own, so fewer edits are in between when the record becomes crowded.
- A read looks at the record only once it has the lock. It used to show what it had found before its wait.
- Reads and writes can each have half of the places. A read beyond those is refused before the store is read. A write of a record that is only crowded is never refused: we first bounded those too, and a test of many blind writers rightly failed.
- The holder keeps the lock until the core's next turn. The key's other callers then wait, and other keys' do not.

## The figures

Two members on a core each, of a busy machine. One record takes 400 edits a second, then 15,000 for 3 s, and then 400 again, from 2,000 connections that give up after 5 s. Another token edits other keys. One run of each.

| | the record's edits a second, in the 5 s of the burst and the two periods after | other keys' p99 in those, ms |
| --- | --- | --- |
| a document, before | 337; 86; 198 | 2,055; 1,283; 51 |
| a value, before | 211; 0; 0 | 214; 1,252; 2,800 |
| a document, crowded from 128 versions | 412; 409; 390 | 180; 43; 85 |
| a value, crowded from 128 versions | 135; 223; 406 | 398; 116; 105 |
| a value, crowded by its bytes | 804; 398; 391 | 56; 25; 21 |
| a document, with no bound on writes, and two for each read | 249; 341; 248 | 130; 98; 130 |
| a document, as it is now | 356; 385; 418 | 356; 76; 77 |
| a value, as it is now | 911; 384; 401 | 117; 82; 80 |

The machine was busier for the last three rows, when other keys' p99 was 80 to 100 ms before the burst.

Counting versions alone was our first guess. A value of 250 bytes takes five times as long to decode as a small patch, so 127 of them still filled the run queue.
Two writes for each read was our second. That drains a queue of 64, and not one of 700.

## The other options

| option | why not |
| --- | --- |
| Queue calls by key in the scheduler | It cannot tell a dear call from a cheap one before it has run, and does not see the keys of a batch. |
| Give one merge to all the reads that wait | They would all see the same moment, and so each leave a sibling. |
| Always let writes go first | Increments need no read, and a storm of them would shut out readers. |

## With clients that retry

In `depot-lab bench crews hot`, 2,000 Go clients read the record at one moment, and retry each refusal for 5 s. On a machine with a load of over 100 it recovered after 3.4, 4.2 and 4.3 s, and in two runs that reached the limit of 1,024 siblings after 9.4 s and not within 11.
**The crews' p99 rose from under 100 ms to 700 to 1,600,** with a token of their own. They share the lab's process with those clients, and we have not shown whose delay it is. A record that wide is folded from a thousand changes at each call.
