# Run a loop of our own around HTTP

2027-01-04. Withdrawn: it served only the benchmark `rate`, whose load [no depot has](stand-ins.md), and `bd162a1` went back to `net/http`.

In this entry, `rate` was a benchmark of 16 one-core members that shared 25,000 edits a second.

**The problem.** By `perf`, a third of a busy member's core went to HTTP outside our handlers, and half of that was not socket calls.
For each request, `http.Server` starts a goroutine to listen for the client leaving, and wakes it again to stop it. It also
makes a context, moves deadlines several times, and copies the answer's headers.

**What was chosen** (`3b8b230`). `internal/api/admission` runs the loop, on one goroutine for each connection. Requests were still parsed
by `net/http`, and handlers are still `http.Handler`s. Only a watch, a backup or a digest listens for its client leaving.
Deadlines move at most once a second, and the calls of one second share one timeout.

`depot-lab bench rate --seed 1 --warmup 4s --duration 10s`, on an otherwise idle 32-core machine, alternately, both with Pebble:

| | `eddea72` | `26597f2` |
| --- | --- | --- |
| edits a second that succeed, of 25,000 | 21,233; 20,932; 20,345 | 23,293; 22,789; 23,323 |
| everywhere p99 at 10,000 a second | 4,917; 258; 546 ms | 361; 228; 433 ms |

**The price.** Framing an answer is now our code, about 350 lines with the loop. A test sends 37 awkward exchanges to it and to
`http.Server`, and demands the same outcome. Review still found a bug in it: after a long call, a body had no deadline (`16fd598`).
A deadline can be a second late, and a short call is finished even if its client has gone.

## What lost

- **`fasthttp`'s server** was turned down on reading it. Headers must fit a buffer of one size for every connection, and a context can
  need a megabyte. Streams would have needed rebuilding too.
- **`fasthttp`'s parser** for the usual requests, into reused storage (`abee9d6`, removed in `26597f2`). Parsing fell from 7.9% of the
  member's profile to 6.4%, in one run each on a shared machine. We had guessed 2.5%, but making an `http.Request` of the result cost
  more than the parsing. That is too little for two ways to read a request. It was version 1.80: a dependency of 1.84 could not be had.

## Two smaller changes

**Huge pages** under the heap took [5% off every member](huge-pages.md).

**Less formatting** (`974221a`): dots without `fmt`, headers unsorted, and a session sealed once for each sync. In `BenchmarkHandler`
a get went from 3.2 to 3.9 µs to 2.5 to 2.7, and a put from 3.5 to 3.7 to 2.7 to 3.1. In `rate` that is lost in the noise:
everywhere p99 was 2,436, 412, 2,713 and 3,415 ms before, and 1,905, 2,675, 2,546 and 3,264 after. We do not know why one run kept up.

## What was left

With these and the new store, `rate` was still missed, by 10 to 20% of the busiest member's edits.
That member when saturated, at `515bdad`, in one run:

| | share of its core |
| --- | --- |
| socket calls: a write and two reads for each request | 23% |
| reading records | 14% |
| the API's own work and the answer's headers | 16% |
| compressing and sending to neighbours | 11% |
| parsing requests | 9% |
| accepting the write | 8% |
| writing and syncing the log | 5% |
| applying others' edits, in which it was behind; flushing; the runtime | the rest |

No part is large enough to close the gap alone. [Several together](cheaper-requests.md) came later, and one of them is a parser after all.
