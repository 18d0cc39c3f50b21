# Bound what clients can make a member hold, and refuse the rest

2027-01-04. In force, but waiting connections now have [a lobby](lobby.md).

**The problem.** A member has one core and shares it with replication. With a plain `http.Server`, memory
follows the clients: each may send a megabyte of headers before any token is checked (contexts need that
much room), then an 8 MiB batch, and then decline to read its answer. This was known from arithmetic, and
not from a failure: 4,096 connections of such headers are 4 GiB.

## What was chosen

Only this design was built. The alternatives were turned down on reasoning, and have no figures.

- **Bytes are charged as they arrive.** Reserving `Content-Length` is simpler, but then eleven clients that
  promise a batch and send nothing would use up the default budget.
- **Calls under 16 KiB are not charged.** The bound on connections covers them, so an import cannot shut out a crew.
- **Reads and writes have separate gates.** With one, a stuck disk would fill it with writes and stop reads.
- **Large headers take turns,** counted beneath TLS, since a limit for each request bounds too little.
- **A full listener closes the longest idle connection,** or else lets the newcomer in to be told `overloaded`.
  Merely not accepting gives a client silence, and lets a stranger hold every place by saying nothing.
- **HTTP/1.1 only,** so that one bound covers connections and requests.
- **No shedding by scheduler delay.** A refusal costs much of what a read does, and a noisy machine would refuse for no reason.

## Floods

One member with `GOMAXPROCS=1`, for 10 s, one run each. A refused client waits 1 s. The 32-core machine was
shared, with a load average of 80 to 250, so the counts say nothing about speed. After each flood a write succeeded.

| `--memory` | clients | 200 | 503 | closed | peak resident |
| --- | --- | --- | --- | --- | --- |
| 128 MiB | 50, small puts | 17,010 | 0 | 0 | 67 MB |
| 128 MiB | 4,000, small puts | 15,272 | 12,221 | 8 | 113 MB |
| 128 MiB | 1,000, a megabyte of headers and no token | | | | 105 MB |
| 128 MiB | 500, scans of 1 MiB values | 755 | 2,919 | 0 | 125 MB |
| 128 MiB | 500, puts of 1 MiB | 905 | 4,289 | 0 | **281 MB** |
| 128 MiB | 100, 8 MB batches on the same keys | 21 | 895 | 0 | **419 MB**, and 442 MB in a second run |
| 128 MiB | the puts, after the fix below | 963 | 4,365 | 0 | **265 MB** |
| 128 MiB | the batches, after it | 31 | 990 | 0 | **297 MB** |
| 1 GiB | 8,000, small puts | 29,718 | 4,537 | 25 | 369 MB |
| 1 GiB | 1,000, puts of 1 MiB | 1,596 | 5,957 | 0 | 991 MB |
| 1 GiB | 100, 8 MB batches | 38 | 811 | 0 | 1,016 MB |

The closed connections are probably idle ones that gave way just as their clients came back.

**A wrong guess:** that a write's memory follows its body. A heap profile of the batch flood showed the
replica holding the *old* values of every key in a batch, though it needs only their dots. One batch of 27 kB
over 600 records of 1 MiB took a member to 829 MB. It now drops the values as it reads, and the same batch gives 230 MB.

**Still missed.** A flood of large writes stays inside 1 GiB, but takes a 128 MiB member to over twice its budget.
The store takes 70% of `--memory` and the API 25%, which leaves nothing for garbage. Also, a record is read whole before
its size is known, so a key with hundreds of 1 MiB siblings costs that much for each read in progress.
Both were [taken up later](limit-sibling-bytes.md).

## A stranger could still hold every place

Only a connection between requests could be displaced. So with no token, 4,096 connections shut real clients out in any of three ways: promise
`/healthz` a body and withhold it, take no answer, or ask again within each second. A test of each gave a newcomer `overloaded`. Shorter
deadlines would have cured only the first two. Now a connection counts as quiet from when it was made, until a request on it shows a valid token.

Four such connections could also hold every place for a scrape of `/metrics`. A scrape now gives up its place before it sends its answer.

## The cost of a call

`BenchmarkHandler` times the API's own work, with a node that answers at once and no socket. Values are 250 bytes.
Three runs on one CPU, at a load average near 200: a get took 5.5 to 5.9 µs, a put 6.3 to 6.4 µs, and a batch 4.1 to 4.9 µs an op.
Three earlier runs, on all CPUs, gave up to 7.7, 8.9 and 8.1 µs.
