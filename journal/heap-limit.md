# Fitting Go's collector to --memory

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

## Huge pages

A busy member's profile was flat, and everything in it slower than in a benchmark, which suggested misses in address translation.
Where the kernel gives huge pages only on request, Go's heap has none. So a member with 256 MiB or more now asks for them at its
start, for up to 2 GiB of addresses (`6939c60`). In four alternated runs of `rate`, the mean member used 58.1 to 59.2% of its core at
`5677361`, and 54.2 to 56.3% with a first form of the change. That form made one allocation of the whole budget, which a small machine
could refuse; the form that stayed gave 54.8 to 56.3%. An idle member grows by 2 MiB, and a busy one's peak did not change.
The trick leans on how Go reuses addresses, so a test checks that it still works.

**Since [our own tree](own-tree.md),** the memtables are in Go's heap in every build, and the limit is 10 MiB plus the whole budget.

## Growing slowly

**The problem.** With GOGC at 400, a busy member's garbage took it to its budget in the first half minute. A virtual machine's host must first supply each page, at 4 to 6 ms for a huge one.
By `perf`, in tenths of a second, that took 12 to 20% of the busiest member's core for seconds on end, and 30 to 37% under Zipf. A collection of the same heap takes about 20 ms, sweep included.

**Options.** Touching the whole budget at the start would make every idle member 1 GiB. Holding the heap to 1.5 times its highest live size (`e14f5eb`) ends the stalls, but
collects every two seconds for ever. Since `4050e27`, garbage may take the heap to 256 MiB, and then 4 MiB further each second. What is live always gets half as much again.
So a member reaches the same size as before, but in about three minutes. Since `e860c91` it is [1 MiB a second](the-tail-of-saves.md), and takes four times as long.

| `rate --members 4 --skew 1.3 --duration 20s`, one run each | `13ccf64` | `e14f5eb` |
| --- | --- | --- |
| page faults, of the busiest member's core | 7.9% | 1.8% |
| marking and sweeping | 0.3% | 1.1% |
| the same under `storm-zipf`: page faults | 13.3% | 2.2% |
| and other keys' p99, over normal | 10.4 | 1.15 |

A member now also [touches its memory at the start](warm-memory.md).

**It helps only where memory is cold.** On a host that leaves a machine its pages, faults took 17% of a member in the first run and 0.5% in later ones. There the change is a small loss for those first minutes.
