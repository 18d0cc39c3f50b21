# Have eight neighbours, and linger for a frame of 56 edits

2027-01-04. Replaced by [tuning by simulation](tuning-by-simulation.md).

In this entry, *starved* means overloaded.

**The problem.** Each frame has a fixed cost: a wakeup at both ends, two system calls, and zstd's tables. A longer linger
and fewer links make fuller frames. But an edit waits up to one linger at every hop, and fewer links mean more hops.

**Figures.** 100 members and 500 edits/s on one 32-core machine, at 53b28c1. The neighbours were changed by editing `rings`.

    depot-lab bench wide --members 100 --away 1 --rate 500 --warmup 4s --duration 12s --idle 0 --serve=--linger=25ms

| neighbours | linger | CPU of a member | wire bytes an edit | p50 | p99 | cores busy |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 10 ms | 7.2% | 224 | 307 ms | 551 ms | 25.7 |
| 6 | 25 ms | 8.3% | 208 | 249 ms | 369 ms | 24.4 |
| 6 | 50 ms | 6.6% | 175 | 341 ms | 472 ms | 24.7 |
| **8** | 10 ms | 10.3% | 267 | 177 ms | 251 ms | 23.7 |
| **8** | 25 ms | 9.5% | 227 | 186 ms | 248 ms | 23.6 |
| **8** | 50 ms | 8.1% | 189 | 251 ms | 338 ms | 23.0 |
| **8** | 100 ms | 3.9% | 212 | 385 ms | 471 ms | 24.7 |
| **8** | 150 ms | 3.3% | 200 | 515 ms | 610 ms | 24.5 |
| 12 | 10 ms | 8.5% | 255 | 243 ms | 1,061 ms | 24.4 |
| 12 | 25 ms | 8.7% | 242 | 233 ms | 366 ms | 24.6 |
| 12 | 50 ms | 8.5% | 208 | 230 ms | 369 ms | 21.6 |

Each row is **one run, on a machine that other work kept more than half busy**, and each p99 rests on about a hundred edits.
The 10 ms rows for 6 and 12 neighbours cost less CPU than their 25 ms rows, which can only be noise. So trust only the large differences.

**What that shows.**

- From 10 to 50 ms, a longer linger saves three tenths of the bytes and a fifth of the CPU, for about 90 ms of p99.
- Past 50 ms CPU halves. That is not the linger alone: from there reads wait for the tick too, and frames are compressed
  with S2, which is why the bytes rise again. See [the stretched linger](stretched-linger.md).
- Six neighbours save a little CPU and 8% of the bytes, and cost 60 to 90 ms at the median.
- Twelve cost 7 to 10% more bytes at 25 and 50 ms, and showed no clear gain. At 100 members they can save at most one hop. At 600 they
  should save more, and that was not measured.

**The choice.** Eight neighbours. The linger is the time in which a link fills a frame of 56 edits, between 5 and 50 ms, and less
in a small cluster. It stretches to as much as 150 ms only while the process is starved of CPU.
