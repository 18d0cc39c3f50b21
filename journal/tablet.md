# Keep all of a tablet's state in IndexedDB, and stage comparisons in place

2027-01-08. In force.

A tablet is an edge whose process can be closed, frozen or doubled at any moment, and whose disk the browser may take away.

| question | chosen | the other way, which was not built |
| --- | --- | --- |
| who owns the state | nobody: each call is one transaction, and reads the head afresh. A lock only chooses who talks to the parents, and a token in the head fences off an earlier pull | one tab or a shared worker that caches it. A read would cost less than its 1 ms, but a frozen owner would stop every tab |
| an atomic install | each staged row names its install and keeps its prior record, so the install is one small write | copying a staging table. That writes every record twice, and would hold up saves for the 9 s that 100,000 puts take |
| pending writes | a table of records with those laid over them, made again when the view or a receipt changes | replaying a key's operations at each call, which is quadratic for a busy counter |
| watches | a log of the last 1,024 changes' keys, in the same transaction | messages between tabs alone. A tab that dies after its commit sends none |
| streams | shared by the tabs, and closed by each start's first save | one for each tab. Two tabs on one key would then need a push for every save |
| contexts | names that are still in the record, and the store's random ID | signed ones. The page holds the secret anyway, and after an eviction the home would wait for ever for a lost label |

## Speed

[The guide](tablet.md#speed) has the figures. A fill is bound by IndexedDB. Bare puts of 50,000 strings of 300 bytes took:

| transactions | time |
| --- | --- |
| 250 puts, strict | 4.8 s |
| 250 puts, relaxed | 4.9 s |
| 5,000 puts, relaxed | 4.5 s |

So the floor is about 9.5 s for 100,000 records, where a fill takes 13 to 15, and neither longer transactions nor weaker durability is worth having.
Many records to a row would beat that floor, but the fill already takes 3.7 Mbit/s, and every change would then rewrite a page.

One cost grows with the outbox. A pending `$min` that loses is not thinned, since the home might keep a version that the tablet's later delete no longer names.
Over 1,000 such saves of one key the median is 11 to 17 ms, against 4 to 8.

## What the browser found

- **The tablet accepted a batch that its home refused,** since the home counted keys in the 8 MiB too. The stream then waited for good. A test now sends the largest batch that the tablet takes, and the vectors have a patch on each side of every limit.
- **A read that was in flight at an eviction failed,** and would have ended a watch. Reads are now run again on a new connection.

A wrong guess: we first held back the pushes of streams that a comparison's request had not named. The parent sends all of an edge's receipts, so that went.

## Speed

This is how it stood on 2027-01-08, shortly before release 2.0.

Each figure is the worst of three runs of `go test ./clients -run TimeATablet -v -tablet.documents N`, with documents of 200 bytes. Headless Chromium 156 and two members
shared two cores of a server, over loopback. A real tablet will be slower.

| | 1,000 documents | 100,000 |
| --- | --- | --- |
| the first fill | 0.42 s | 14.6 s |
| what that pulls | 68 kB | 6.8 MB |
| storage | 0.7 MB | 34 MB |
| a read, median | 1.3 ms | 1.0 ms |
| a read, p99 | 9.6 ms | 6.1 ms |
| a save, median | 7.7 ms | 5.2 ms |
| a save, p99 | 43 ms | 21 ms |
| a scan of all | 81 ms | 7.1 s |
| sending 3,000 saves | 3.7 s | 3.7 s |
| a move to another parent | 0.14 s | 2.4 s |
