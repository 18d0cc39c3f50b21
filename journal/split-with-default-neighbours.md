# `split` and `storm` with the default neighbours, on three cores

2027-01-06. In force.

These runs had `--serve=--neighbours=0 --serve=--linger=0`, folders in memory, and three cores of a shared host for the members and the lab together. "Before" is the code without the patience of [Transfers7](bugs/bug-transfers7-too-slow-for-a-handshake.md).

| run | rounds beyond the transfer | before |
| --- | --- | --- |
| `split`, 64 members, 300 edits/s | 6.6 | |
| `split`, 100 members, 120 edits/s, logs of 1 MiB | 9.0 | 10.2 |
| `split`, 150 members, 100 edits/s, logs of 1 MiB | **24.3 and 21.4: missed** | 19.0 |

**The misses.** From the heal until the replicas were equal, the three cores were never idle. In the second miss and in the run before, there were 150 state deltas, one for each member, and the installs were spread over nine seconds in both.
So no work was repeated, and the time is that of 150 members on three cores. On 13 cores the same number took [7 rounds](#larger-runs). Three runs cannot rule out that the patience costs a little there.

`storm` on 48 members met all its targets, with at most 18 siblings. On 100 it overloaded the cores: 251 edits found no free crew, and other keys missed their target for latency. Nothing was lost in either, and the replicas were equal.

**Not traced.** `split` printed `offline_edits_everywhere` as infinite on 64 and 150 members, though the replicas were equal. Every member's watch is reset by its state delta, which may be why.

## Larger runs

These runs are of release 1.1. With 150 members, their default neighbours and 500 edits a second, on 13 cores, `split` was level 7 rounds after its transfers, against the bound of 20, and `storm` ended with equal replicas. Each was run once.
Among 600 with the default neighbours, the bound has been shown [only on fake time](two-hops.md#a-split), and only for a split. [The last check](second-check-of-release-1-1.md) has runs of 600 and 1,000 with eight.
