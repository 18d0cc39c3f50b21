# Check the promises from outside, on real processes

2027-01-04. Replaced by [one outside checker](one-outside-checker.md).

## The problem

The simulator shares its authors' reading of the promises. We wanted a second opinion on real processes, from
someone who had read only the promises and the public API. `docs/check.md` at `884e4637` says what it did.

## How to judge a history with opaque contexts

A search for a linear order does not fit: the store promises none, and the search is exponential. Instead each
put has a value of its own, and each write records the siblings that came with its context. That gives the causal
graph of a key without opening a context. Each read is then compared with what earlier answers had proved about
that disk, that session or that watch. Keys come in lots of eight that no batch or scan leaves, so lots are judged
apart. A record of 415,357 operations on 50 members took 12 s and 850 MiB.

Traffic moves on to new lots as it goes. On a fixed set of keys, the next write would hide a lost or resurrected one.

## Where the check was wrong

**An expired member is `syncing`.** The first version allowed 503 `syncing` only after a lost disk, and failed
seeds 1, 2 and 3. Promise 5 says that an expired member is refused until it has resynced, and the runbook that it
answers 503 meanwhile. The rule now excuses a member only if a peer listed it as expired and it went on to a resync.

**A context does not name its whole past.** The first version wanted a write to remove every ancestor, at any
replica that shows the write. Seeds 3, 4, 5, 6, 8, 9, 10 and 50 failed that, on one or a few keys each. The
smallest case: a cut-off depot holds *x*; elsewhere *x* is deleted and *z* put over the delete; a client reads *z* at
a third depot, and writes *w* with that context at the first, which then shows *x* beside *w* until its link is back.

Our first guess, that the context returned by a write drops ancestors, was wrong. A replica that did not accept a
version remembers one generation of it, by design, and `docs/protocol.md` claimed more. No promise is broken: nothing
is lost, and the spare sibling goes when the missing edits arrive. So the store was not changed. The document was
corrected, and the rule replaced by the corrected one. It is a weaker rule than the first, and this behaviour is
something that a travelling client can really meet. The records of seeds 8, 9, 10 and 50 pass under the new rule.
Those of seeds 3 to 6 do not say where contexts came from, so these seeds were run again, and passed.

**A rule that could hardly fail.** With every member on `--accept-stale-data`, the `syncing` checker should
complain, and did not. It stood aside in any phase with a rollback in place, which is nearly every phase. It now does
so only if the rollback went back past the last survey, and catches that flag in two runs of three (a minute each, seeds 1 to 3).

**A log that was not tiny enough.** The count of state deltas looked healthy, but it included the full resyncs. With
a log of 256 KiB nearly every shorter outage was replayed, since authors keep their own edits longest. Partial deltas
are now counted alone, and the log is 16 KiB, the least allowed. On seed 1, 32 KiB gave 6 of them in 40 s, and 16 KiB 11.

## What the runs reached

| seed | members | log | load | operations | kills | disks lost | partial deltas | full resyncs | most rounds to agree |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 3 | 256 KiB | 2 min | 152,363 | 11 | 10 | 3 | 12 | 2 |
| 50 | 50 | 256 KiB | 3 min | 415,357 | 256 | 264 | 13 | 337 | 7 |
| 51 | 50 | 256 KiB | 2 min | 278,311 | 150 | 177 | 1 | 202 | 4 |
| 21 | 8 | 16 KiB | 2 min | 128,201 | 23 | 27 | 27 | 35 | 4 |
| 22, links of 5 Mbit/s | 8 | 16 KiB | 2 min | 118,061 | 39 | 28 | 38 | 29 | 13 |
| 23, links of 10 Mbit/s | 12 | 16 KiB | 2 min | 131,430 | 45 | 42 | 78 | 47 | 16 |

One path is thinly covered: no run resumed more than three transfers.
