# Let garbage grow the heap only slowly

2027-01-04. Withdrawn: it served only the benchmark `rate`, whose load [no depot has](stand-ins.md), and was deleted in `3a5c4ce`.

In this entry, `rate` was a benchmark of 16 one-core members that shared 25,000 edits a second.

This changed [the limit on the heap](heap-limit.md).

**The problem.** With GOGC at 400, a busy member's garbage took it to its budget in the first half minute. A virtual machine's host must first supply each page, at 4 to 6 ms for a huge one.
By `perf`, in tenths of a second, that took 12 to 20% of the busiest member's core for seconds on end, and 30 to 37% under Zipf. A collection of the same heap takes about 20 ms, sweep included.

**Options.** Touching the whole budget at the start would make every idle member 1 GiB. Holding the heap to 1.5 times its highest live size (`e14f5eb`) ends the stalls, but
collects every two seconds for ever. Since `4050e27`, garbage may take the heap to 256 MiB, and then 4 MiB further each second. What is live always gets half as much again.
So a member reaches the same size as before, but in about three minutes. Since `e860c91` it is [1 MiB a second](less-garbage.md), and takes four times as long.

| `rate --members 4 --skew 1.3 --duration 20s`, one run each | `13ccf64` | `e14f5eb` |
| --- | --- | --- |
| page faults, of the busiest member's core | 7.9% | 1.8% |
| marking and sweeping | 0.3% | 1.1% |
| the same under `storm-zipf`: page faults | 13.3% | 2.2% |
| and other keys' p99, over normal | 10.4 | 1.15 |

A member now also [touches its memory at the start](warm-memory.md).

**It helps only where memory is cold.** On a host that leaves a machine its pages, faults took 17% of a member in the first run and 0.5% in later ones. There the change is a small loss for those first minutes.
