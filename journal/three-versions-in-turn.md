# Time release 2.0 against 1.1 and the first working version

2027-01-08. In force.

**The question.** What has the release gained on the main job? It is timed at 54d47526, against 1.1 (884e4637) and the first working version (00cc468). Bug fixes followed that commit.

The versions ran in turn on an otherwise idle virtual machine of 32 AMD EPYC cores, with their folders on one ext4 disk. Each round had a fresh seed, shared by its runs.
These are all the runs, in order. "Waited" is how long the machine's cores waited for their host's, in core-seconds.

## The main job

    depot-lab bench hollin --members 20 --skew 1 --records 1000000 --rate 8000 --duration 40s --seed SEED

Each version ran its own lab, with a core for each member. The seeds were 678696268, 526462900 and 128083905. All nine runs held the rate, lost nothing and ended with equal replicas.

| | 00cc468 | 884e4637 | 54d47526 |
| --- | --- | --- | --- |
| edit-to-everywhere p50, ms | 110, 113, 114 | 107, 101, 103 | 105, 104, 106 |
| its p99 | 167, 173, 181 | 2086, 154, 164 | 165, 163, 172 |
| its maximum | 236, 270, 250 | 2923, 213, 204 | 239, 190, 210 |
| save p50, ms | 1.92, 1.90, 1.62 | 2.59, 1.88, 1.81 | 3.39, 2.94, 3.79 |
| save p99, ms | 15.2, 6.3, 4.9 | 1360, 7.3, 6.4 | 17.8, 10.9, 23.0 |
| read p99, ms | 4.4, 2.3, 1.9 | 1188, 2.3, 2.1 | 3.8, 2.3, 5.5 |
| a member's core, % | 29.8, 28.5, 26.4 | 38.1, 34.3, 33.1 | 37.8, 35.2, 38.2 |
| most resident, MiB | 997, 847, 855 | 532, 519, 519 | 287, 278, 280 |
| wire bytes an edit | 107.0, 103.8, 104.6 | 81.7, 78.9, 78.6 | 79.6, 79.4, 79.4 |
| back to current, s | | 2, 2, 2 | 2, 2, 2 |
| away until caught up, with the fault's 10 s | 17, 15, 15 | | |
| offline edits everywhere, s | | 2.75, 2.38, 2.68 | 2.72, 2.70, 2.69 |
| edits that failed | 1186, 217, 124 | 279, 238, 229 | 267, 295, 232 |
| waited | counted with 1.1 | 227, 23, 3 | 37, 1, 132 |

- **Edits arrive no sooner than in 1.1.** Twenty members are too few for [the plane](two-hops.md). The clear gain is memory.
- **Saves are slower in every undisturbed run.** In the quietest round the median rose by 1.1 ms, and the p99 by 3.6. [Sharing syncs](work-in-beats.md) is the likely cause, and was not traced.
- **A member uses about a quarter more of its core than in the first version,** in the quietest round, and no less than in 1.1. That was not profiled. Each member makes 400 edits a second here, which is ten times Hollin's mean, and applies a third of Hollin's stream.
- Nearly all of 1.1's bad run lay in its last five seconds. We infer that the host stalled it.
- The failed edits are probably calls to the member that is killed. Their reasons were not kept.

## The cost of an edit

    depot-lab bench depot --records 2500000 --memory 80MiB --duration 30s --seed SEED

A wrapper gave 1.1's stand-ins [1 GiB and four threads](work-in-beats.md#with-stand-ins-that-keep-up). The seeds were 739005078, 267987085 and 73061428. No run lost an edit.
Each wait includes the run of `versus` that followed.

| | 1.1 | 2.0 | 1.1 | 2.0 | 1.1 | 2.0 |
| --- | --- | --- | --- | --- | --- | --- |
| waited | **1,185** | **1,290** | **927** | 3 | 62 | 36 |
| edits a second | 15,913 | 13,839 | 17,098 | 24,968 | 25,010 | 25,010 |
| edits that failed | 272,082 | 334,299 | 236,094 | 0 | 0 | 0 |
| µs an edit | 32.7 | 34.2 | 32.0 | 17.7 | 25.3 | 21.2 |
| bytes written an edit | 431 | 262 | 440 | 314 | 490 | 307 |
| wire bytes an edit | 80.7 | 78.6 | 79.4 | 80.7 | 78.6 | 78.5 |
| a bare fsync's p99, ms | 35 | 31 | 32 | 2.6 | 3.7 | 3.3 |
| save p99 over that, ms | 209 | 241 | 149 | 24 | 22 | 25 |
| edit-to-everywhere p99, ms | never | never | never | 118 | 109 | 132 |
| ready after SIGKILL, s | 2.9 | 1.8 | 2.8 | 0.5 | 1.0 | 0.5 |

**The host starved the first three runs,** and 2.0 did no better than 1.1 under that. The only sound pair gives 0.84 times the processor time, and the other sound run 0.70.
Three pairs at fdb2f8c4 had given 0.75. All miss the target of half.

## Against Valkey

    depot-lab versus SYSTEM --records 1000000 --duration 40s --backlog 300000 --seed SEED

Valkey 9.1.0 followed each run of 1.1 above, and ours each run of 2.0. So the host may have disturbed two of Valkey's runs, and one of ours. All made at least 24,700 edits a second.

| | 54d47526 | Valkey |
| --- | --- | --- |
| µs an edit | 5.18, 4.00, 4.36 | 10.4, 8.13, 9.31 |
| bytes written | 173, 154, 151 | 500, 582, 539 |
| bytes on the wire | 82, 76, 76 | 304, 304, 304 |
| resident, MiB | 234, 235, 210 | 604, 361, 604 |
| a copy, s | 4.24, 3.19, 3.17 | 8.12, 4.39, 4.43 |
| a backlog, thousand edits a second | 242, 339, 190 | 103, 292, 152 |

The pairs give 0.50, 0.49 and 0.47, which only just meets half. [At d57da4c3](against-other-replicas.md) the medians were 3.0 and 6.9 µs, or 0.43. Both systems were slower on this host, so a small regression of ours is neither shown nor ruled out.

## Not run

`bench crews` and `bench feed --rate 500000` have not been timed on an idle machine since [the scheduler changed](pauses.md).
