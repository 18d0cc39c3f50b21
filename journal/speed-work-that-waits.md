# Keep the speed work out while known bugs lose data

2027-01-08. Withdrawn: the work was brought in by `f87c39c8`.

**The problem.** No speed work may be merged while a known bug loses data or answers wrongly. When this work began, none was open. The checks of edges and of quarantined logs then found
[new ones](../README.md#known-issues), and not all were cured in time. So the work is in the history, as a merge that takes none of its content, and not in the product.

**To bring it in,** once those bugs have ended:

    git diff daa3834f 99b21928 | git apply --3way

A plain merge would do nothing, since 99b21928 is already an ancestor. Two mutations then need restating: `Edges, hub` and `Records, state delta, header`. At 59f4df5f, a few commits earlier, every other test of `scripts/test` passed.
The whole race tier has not run on it, and nor have `bench edges` and `bench query`.

**What it holds.** Each part has its own entry in that commit's journal, with the method and the options that lost. These figures are of the parts alone, on a shared machine.

| part | before | after | entry |
| --- | --- | --- | --- |
| importing 2 kB documents on one core, a second | 7,800 | 10,800 | `draft-before-the-lock.md` |
| the same on four cores | 10,500 | 29,700 | the same |
| bytes of log for an edit | 146 | 106 | `compress-the-log.md` |
| watches served, of 5,000 | 255 | 5,000, for 5.6% of the core | `crews-first.md` |
| a crew's p99 beside four scanners, ms | 347 | 53 | the same |
| the same beside bulk batches, ms | 368 | 55 | the same |
| a refill's share of 500 Mbit/s, from a core that is up to 30% full | 48% | 84% | `copy-at-line-speed.md` |

It also has a faster build of indexes. Its known costs: a lone `verify` is 23% slower, 5,000 watches take 470 MiB, and the shorter rests of a refill have not been timed beside the new scheduler.

**It does not make an edit cheaper.** `depot-lab bench depot --records 2500000 --memory 80MiB --duration 30s` ran three times on each commit, in turn, on an otherwise idle machine of 32 cores.

| | release 1.1 (884e4637) | the new core with this work (59f4df5f) |
| --- | --- | --- |
| CPU, µs an edit | 29.3, 28.1, 27.2 | 28.9, 28.7, 27.4 |
| bytes written an edit | 455, 464, 505 | 458, 467, 454 |
| wire bytes an edit | 79.3, 79.8, 79.9 | 79.6, 79.6, 79.9 |
| save p99 over a bare fsync, ms | 45, 34, 29 | 43, 29, 33 |
| read p99, ms | 26, 21, 18 | 27, 23, 25 |
| ready after SIGKILL, s | 1.75, 1.45, 1.39 | 1.00, 1.25, 1.14 |
| edit-to-everywhere p99, s | 33, 28, 30 | 39, 39, 33 |

The new benchmark starts after twelve hours of absence, and the old one from settled records. The last row counts the stand-ins too, so some replica fell far behind in both. We have not traced which, or why.
