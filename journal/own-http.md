# Read requests and frame answers ourselves

2027-01-10. In force.

## The problem

One core served a sixth of the reads that nginx does, and half of a read's time was outside its handler. [The lobby](lobby.md) already found each request's head, and then lent the connection to `net/http`, which read it again.
For each request that started a goroutine to listen for the client leaving, woke it again to stop it, made a context, moved the deadlines five times, and copied the answer's headers.
Keeping one client's bytes from reaching the next took 300 lines that depended on how `net/http` reads.

A loop of our own had been built twice, and removed twice ([once](http-loop.md), [again](lobby.md#what-lost)), for gaining a tenth. Both times it still parsed with `net/http`, or had two parsers.

## The design

- There is one parser. It fills an `http.Request` that the worker uses again, so handlers are still `http.Handler`s. Names, hosts and targets are checked by `httpguts` and `net/url`, and chunks are read by `httputil`.
- Once a request has been read, the connection's own goroutine waits for the next one's first byte. That is also how a client that leaves is noticed, so nothing is started or stopped.
- A head and a short body go out in one write, from the worker's buffer.

It differs from `net/http` in refusing a folded header and `CONNECT`, and in keeping no trailer.
A test sends 37 awkward exchanges to both servers and demands the same answers. Three fuzz tests demand that the two part any bytes alike, that we take no head which `net/http` refuses, and that nothing of one client reaches the next.

`fasthttp` was [turned down before](http-loop.md#what-lost), for reasons that still hold: it has one size of buffer for every connection's headers, and every handler would need rewriting.

## The figures

One member on one core, with 50,000 records of 250 bytes, over plain HTTP on loopback. The machine's 32 cores had a load of 80 to 200, and everything took about three times its usual processor time, so only ratios mean much.
Each cell is the member's microseconds of processor for one operation, in three runs of 2 s, with old and new in turn. The new build also keeps an item off the heap while it is written.

| | clients | before | after |
| --- | --- | --- | --- |
| a read | 64 | 101; 103; 119 | 77; 84; 101 |
| a durable save | 64 | 278; 217; 215 | 200; 187; 175 |
| a document's read and patch | 256 | 349; 379; 373 | 331; 327; 352 |
| the same, 300 times a second | 16 | 821; 779; 850 | 782; 802; 677 |
| nginx, returning a constant | 64 | 15; 15; 16 | |
| Valkey's `SET`, with a sync for each | 64 | 41; 35; 36 | |

In an earlier set of the loop alone, a read went from 103 to 111 µs to 76 to 91, and a save did not move beyond the noise.

**By processor time a read is now 0.18 of nginx's speed, where it was 0.15, and a save 0.19 of Valkey's, where it was 0.17. Both miss the target of 0.4.** Four cores against one were not measured.

## The roofline, and what stands in the way

A read, by `perf`:

| | share |
| --- | --- |
| the socket's write and two reads, which are all that nginx pays | 25% |
| finding the record, with one `pread` | 14% |
| decoding its value | 10% |
| making its item and context, and passing a kilobyte of that up through seven calls | 13% |
| the token, the session, the tag and the JSON | 17% |
| parsing, turns, and handing the connection over | 13% |
| the collector, Go's scheduler and the rest | 8% |

The first three alone are 0.37 of nginx's speed. So 0.4 needs a cache of decoded records, which a store of 40 million would seldom hit. No other function has over 3%.

At a depot's rate an edit costs twice what it does flat out, and over 40% of that is the log's two syncs and the switches between threads that they cause. The handlers have 35%, and the sockets 11%.

## What lost

| | result |
| --- | --- |
| Give 16 calls their turns at once | A read took 75 to 81 µs against 78 to 93, and an edit no less. It would lengthen a crew's wait. |
| Also yield before writing, so that answers leave together | 68 to 91 µs: no more. |

## The clients

The Go client gave `net/http` a body of its own type, so each save went as two packets, and woke the member twice. With one, a lone client's save cost the member 1,439 to 1,528 µs in place of 1,596 to 1,679, and itself an eighth less. Python's `http.client` always sends two, and was left.

Milliseconds for each call, in one run on the same machine, with the client's own processor time in brackets:

| | Go | Python | JavaScript | the command |
| --- | --- | --- | --- | --- |
| read 250 bytes | 0.3 (0.2) | 0.5 (0.3) | 2.7 (1.8) | 37 |
| save them | 1.0 (0.3) | 1.3 (0.4) | 7.2 (3.3) | 41 |
| read 1 MB | 16 (13) | 9 (6) | 19 (19) | 77 |
| save 1 MB | 2 (1) | 10 (1) | 15 (9) | 55 |
| a batch of 1,000 | 21 (7) | 23 (11) | 42 (32) | |
| that batch, seen by a watch | 41 | 102 | 89 | |
| query 5,000 documents | 148 (60) | 224 (84) | 528 (398) | 321 |
| scan 10,000 documents | 310 (126) | 451 (160) | 1,235 (831) | |

A scan was the worst gap, since it took a hundred round trips. Its later pages now have 1,000 keys. The machine was by then too busy to time that: the clients' own time went from 126, 160 and 831 ms to 146, 122 and 637, while their other calls' rose. A query still has pages of 100. Go's client reads a large value slowest, in `encoding/json`.
