# The outside check

## The problem

The simulator shares its authors' reading of the promises. We wanted a second opinion on real processes, from
someone who had read only the promises and the public API. [docs/check.md](../docs/check.md) says what it does.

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

## What failed with the second client

Three were the system's fault:

- At `f567190`, the start that found a damaged store ignored `--accept-stale-data`, and stayed `syncing`. That was fixed in `2d5a6ee`.
- **At `1e15533` the bound was broken:** 22 rounds against 20, since a state delta read 40,005,000 records to send 5,000. At `e1e3b1d` the same run, unchanged, read 5,000 and took one round.
  [The cure was partial](state-deltas.md#a-small-gap-in-a-large-store): with the sender killed halfway through the gap, it read them all again and took 21. That would fail the old bound, and the written one was widened for it.
  At `f2a3290` that run too, unchanged, [read 5,000 and took one round](state-deltas.md#keeping-the-ages). It was made by the author of the change, and an outsider's at `698eb23` gave the same.
- At `698eb23` an old binary [changed a store that it refused](#a-refused-store-was-tidied).

Four were the client's:

- The first run for tokens failed because its proxy took 7 s to accept a connection. The proxy was mended, no limit changed, and a second reader agreed.
- One run for the log stopped before it had done any damage, since compression had split the value that it looked for. Its search was widened.
- At `1e15533` a run on 1.1 GB waited in vain for a state delta, since the gap fitted in the log. The log went from 16 MiB to 2, and a second reader agreed.
- At `e1e3b1d` the import was said to differ at both members. The client had since been changed to scan one prefix, and the import writes another. Both disks, read apart, held exactly the 60,000 values.
  The client of `9b468cb`, which scans everything, then passed. A second reader agreed that it is as strict.

## A refused store was tidied

The runbook said that a binary from before format 5 refuses such a store and leaves it as it is. At `698eb23` the upgrade run with seed 5 killed an upgraded member and started `6a2452c` on its disk.
That refused the store, but first deleted one table. Nothing was lost, and the rest of the run passed.

**The demand was right, and the system was wrong.** That is the judgement of a second reader, who wrote neither the run nor the fix. The run asked for what the runbook said. A store was swept before its
format was read, and `698eb23` did the same to a later one. That does no harm between formats 4 and 5, which share a manifest, but a later format might keep tables that this manifest does not list.

`3777c45` reads the format first. The old binary cannot be mended, so **that promise was withdrawn for it, not kept**: the runbook now says what it does. The first run was not repeated, and would still fail whenever a kill leaves a table.

Its replacement has the same load, faults and seed. It is weaker in one way: the old binary may delete tables that the manifest did not list. It is stricter in another: any other change in the member's whole folder fails, where the first
judged only the store. It passed, and met the same case, one unlisted table deleted. So did a run of 12 refusals by the old binary, which deleted 30 such tables, six of them planted, and nothing else. A third reader compared the two runs, and agreed with this account.

This release gets the first demand, with no exception. Two builds with a higher number, for the store alone or for its manifest too, served under load and were killed, and half a table was planted every other time.
`3777c45` changed nothing in 24 refusals, 23 of them with unlisted tables there. `698eb23` fails that run. Those builds differ only in their numbers, so a real later format has not been tried.

## Tests that were changed

- `.ci/run` failed at `9b468cb`, in `TestALargeTreeCompactsAtOneRateFromEarlyOn`, whose set-up raced a compaction. It passes at `ec6d1bc`, which changes only that set-up. The test has the same
  limits and still fails without early compaction. It no longer meets the rarer start, from which one window wrote 26% over the settled rate, against a limit of 20%.
- `26acbe0` let a story wait 20 rounds, not one, for the operator to be told of a leaver's writes. `e1e3b1d` allows two. With one it fails now and then, so two is the least that the new mechanism, the leaver's own claim, can keep.
- The pacer's test at `e1e3b1d` fails if a sender or a taker does not rest, or if a sender ignores its share. It does not notice a state delta that is given the wrong share, or a replay that never gives way.
