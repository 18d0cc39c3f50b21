# Keep waiting connections in a lobby, and lend them to net/http

2027-01-08. In force, but [net/http has gone](own-http.md).

**The problem.** `http.Server` keeps a handler's stack and buffers for every connection, so a member had room for 4,096. On 19,000, the rest were refused, connected again at once,
and [filled the kernel's queue in front of probes](crews-first.md#too-many-calls). 5,000 watches took 470 MiB.

**What was chosen** (`369d01ff`). Each connection has a goroutine with a small stack, which waits for a request's head and then for its token's turn. It then lends the connection to a *worker*,
which `http.Server` takes for one long connection. A connection whose last request had a good token, and whose requests are small, takes none of the 4,096 places.

One worker carries many clients' requests, so a byte left in it would join the next client's. It gives `net/http` just the head, and then just the length that `net/http` found.
A long head or a chunked body binds the worker to its connection for good. A fuzz test checks that nothing of one client reaches the next.

## Too many calls

`depot-lab bench crews calls --connections 18500`. Our machines allow 20,000 open files, and a member keeps 8,192 for itself. So **all but the last two rows are of builds that keep 256.** The packaged unit allows 65,536.

| | machine, and runs | served, of capacity | probes failed | a crew's p99, ms |
| --- | --- | --- | --- | --- |
| before | otherwise idle, 3 | 64 to 84% | 14 in each | 3,700 to 4,800 |
| the lobby | otherwise idle, 3 | 104 to 117% | 0 | 400 to 480 |
| the lobby | busy, 2 | 85 to 90% | 0 | 1,200 |
| a loop of our own | busy, 2 | 72 to 89% | 0 | 700 to 860 |
| the lobby as released, on 10,500 connections | busy, 1 | 107% | 0 | 490 |
| the lobby as released, with too few files for its 18,500 | busy, 1 | 95% | 9 of 10 | 490 |

Capacity is taken in 4 s on 256 connections, so the share is rough. The member reached 560 MiB.
A first run had 18,000 broken calls and a slow prober. Both went once the lab dialled from many addresses, so we blame the kernel's search for a free port.

The builds as released were later run three times each, in turn, on 10,500 connections and an idle machine. `5fe901af` served 88% of its capacity at the median, and 78% at worst.
`c23d56bf` served 99%, and 88% at worst, which misses the 90%. Its crew's p99 was 272 ms, and 327 at worst, and no probe failed. Only these summaries of the runs were kept.

## What lost

**A server loop of our own** (`cc5b2900`) had the same lobby, and framed answers itself. Its capacity was 11,000 to 16,000 calls a second, against 8,500 to 11,400, on the busy machine at different times.
Side by side at a depot's rate it saved a tenth of a call. That is too little for owning HTTP's framing [a second time](http-loop.md).

**A new `net/http` connection for each request** was not built. It would grow a handler's stack each time, and only under overload, when there is least time for that.

A first form of the worker spun when `net/http` skipped the body of a request that it had refused by itself. The test that compares the two servers passed, after a minute. It now fails if a connection is not closed.

## Watches

A watch leaves its worker, keeps no buffer for its answer, and waits on a new goroutine after each event. `depot serve` no longer stops Go from shrinking stacks.

| 5,000 watches, one run each | |
| --- | --- |
| stacks, on the handler's goroutine | 96 MiB |
| stacks, on a new one | 40 MiB |
| live heap | about 50 MiB |
| resident, over a run with one watch | 225 MiB, where it was 470 |

The rest of that is garbage, which a member keeps only while `--memory` has room.

## What a call costs

One member on one core of a busy machine took 300 edits a second through TLS, each a read and a save, with no peers. Each row is three or four runs of 4 s.

| | µs of processor for a read and a save |
| --- | --- |
| a Go program that answers through TLS and parses nothing | 150 to 160 |
| the same through `net/http` | 255 to 275 |
| the first, with one `fdatasync` of blocks that exist: **the roofline** | 370 to 475 |
| the member before, beside the next row | 845 to 980 |
| the member after | 815 to 955 |

**So a lone call is no cheaper,** and is twice its roofline. The core sleeps between calls, and every step runs with cold caches: flat out, the same two calls take about 200 µs.
In a profile, the log and its two syncs had 27%, the handlers 30%, `net/http` 9%, sockets and TLS 12%, and Go's scheduler 13%. No part of a handler had over 4%. Only sharing syncs gains much.

Two small changes were kept. A lone call takes no turn, where that had been 3% of a loaded member. And `net/http` listens for a client leaving only once a call has lasted 100 ms, for 2 to 5%, which is near the noise.
