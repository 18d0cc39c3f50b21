# Fit Go's collector to `--memory`

2027-01-04. In force. Since `3a5c4ce` GOGC is 200.

**The problem.** `--memory` bounds caches and buffers, but Go lets the heap grow to twice what is live. With cgo,
Pebble's caches are outside that heap. In a static binary they are inside it, and are doubled with the rest.

**Options.** A fixed `GOMEMLIMIT` was rejected without a trial: once the live heap passes it, the collector takes up to
half the processor and frees nothing, and a depot has one core. Instead `internal/budget/heaplimit` sets GOGC to 400, under a
limit of 10 MiB (16 when the figures below were taken) plus half the budget (plus the whole budget, without cgo). Each second it raises that limit if it is
less than 1.5 times what is live.

**Figures.** One member on four cores, taking an import of 300,000 shuffled records in batches of 1,000. One run each,
on a 32-core machine whose load average was about 200 from other work.

| `--memory` | build | peak resident, Go's defaults | with the limit | CPU, Go's defaults | with the limit |
| --- | --- | --- | --- | --- | --- |
| 32 MiB | cgo | 114 MiB | 103 MiB | 11.9 s | 12.2 s |
| 32 MiB | static | 104 MiB | 86 MiB | 12.8 s | 14.0 s |
| 1 GiB | cgo | 204 MiB | 355 MiB | 7.7 s | 7.7 s |
| 1 GiB | static | 367 MiB | 559 MiB | 7.6 s | 7.4 s |

**What that shows.** A small budget is kept better, for a little CPU. The guess that a roomy heap would save CPU at the
default budget is **not borne out** by this load: it only used more of the budget. It has not been measured on the
path that matters most, applying peers' edits. And at 32 MiB a bulk import takes the process to about three times its
budget, either way.

**Since [our own tree](own-tree.md),** the memtables are in Go's heap in every build, and the limit is 10 MiB plus the whole budget.
