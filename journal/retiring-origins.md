# Ended origins retire

2027-01-05. In force, but retirements are now [kept in memory](retirements-in-memory.md).

**The problem.** Every start that makes an edit leaves an origin in every clock. [Shorter reports](reports-as-differences.md) mended the traffic, but each round still went over the whole clock.
With a million past runs, `depot-lab bench aged` found 97% of a core in use when idle, 5.8 times the memory of a new cluster, and 26 times its p99 edit-to-everywhere.

| option | why not |
| --- | --- |
| forget a stable origin | an expired member may hold later edits of it, which could never be delivered, and an old context would wait for its dots for good |
| keep one origin across clean restarts | a copied or restored disk looks like a clean restart |
| each member moves stable origins to a table when it likes, and links compare the tables' digests | tables then differ at most moments, and each difference needs a reconciliation of its own |
| **retire them by an ordinary edit, which waits for their last dots** | chosen (R17, `0cd7391`): whoever covers the edit covers them, so clocks and R11 already say whether two tables agree |

## Measured

`depot-lab bench aged --no-pin`: the aged cluster over a new one, where the target is 1.10. Other work kept 20 or more of the 32 cores busy throughout.

| folders | save p99 | everywhere p99 | CPU under load | memory at rest | idle traffic |
| --- | --- | --- | --- | --- | --- |
| on a busy disk, about `34516ad` | **2.00** | **1.22** | 0.87 | 0.95 | 1.00 |
| | 0.68 | 0.91 | 0.95 | 1.03 | 1.00 |
| the same, at a load average of up to 900 | **6.04** | **3.27** | **1.16** | 1.02 | 1.00 |
| in memory, the same program | 0.93 | 0.98 | 1.08 | 1.09 | 1.00 |
| | 1.00 | 0.99 | 1.00 | 1.02 | 1.00 |
| | 0.91 | 1.01 | 0.88 | **1.14** | 1.00 |
| in memory, about `b843961` | **1.35** | 1.02 | **1.21** | 1.01 | 1.00 |
| | 1.07 | 1.02 | 0.97 | 1.02 | 1.00 |
| | 0.70 | 0.95 | **1.20** | 0.91 | 1.00 |
| median of the nine | 1.00 | 1.01 | 1.00 | 1.02 | 1.00 |

Idle CPU was 0.10 to 0.25% of a core for both. Five runs missed something, and the ratios scatter both ways, so we take that for noise. A quiet machine has yet to confirm it.

## What a second look found

- **The schedules had never reopened an origin,** in 64 of 64. That takes an expired member with the only copy of some edits whose author has lost its disk. Schedules of their own now do so, in 195 of 200, and found no fault.
- **A quiet member could keep an origin for good.** A sweep waits for the log to drop the origin's edits, and a resting log under a 256th of the store was not worth a flush. Now it is (`e0b3838`).
  `--keep-changes` still delays a sweep by as long as it says.
- **One mutation of eight passed every test that we tried:** a replay that sends a swept origin again. It now has a story.
