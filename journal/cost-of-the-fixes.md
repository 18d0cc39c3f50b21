# Keep the fixes of release 2.0, at what they cost

2027-01-09. In force.

The fixes were timed together against release 2.0 (55192c84), old and new in turn, three times each, on an otherwise idle machine with 32 cores. No fix was timed by itself.
The first three rows are of cf9346a5, and the rest of e1658415. No run of `bench depot` lost an edit.

| | 2.0 | with the fixes |
| --- | --- | --- |
| values: CPU for an edit, µs | 19.1, 17.8, 17.2 | 18.0, 17.6, 18.3 |
| values: p99 until an edit shows everywhere, ms | 128, 105, 106 | 106, 102, 111 |
| values: p99 of a save, ms | 43, 25, 21 | 25, 24, 31 |
| documents: CPU for an edit, µs | 33.3, 29.2, 30.3 | 30.2, 30.2, 33.2 |
| documents: p99 until an edit shows everywhere, ms | 109, 96, 96 | 100, 97, 137 |
| documents: p99 of a save, ms | 27, 13, 16 | 15, 23, 71 |
| an edge's first fill, s | 4.03, 4.00, 4.05 | 4.21, 4.23, 4.25 |
| an edge's memory, MiB | 87, 83, 87 | 83, 90, 91 |
| p99 from edge to edge, ms | 590, 585, 584 | 525, 589, 587 |

Only the first fill is worse in every run, by 5%. In the last run of documents the machine waited 115 s for its host's processors, against 22 s at most in the others, which may explain its latencies.

    depot-lab bench depot --records 500000 --rate 25000 --duration 20s
    depot-lab bench depot --documents --records 200000 --rate 15000 --duration 12s
    depot-lab bench edges --records 200000 --rate 2000 --steady 8s --duration 25s --line-mbit 50

Not measured: the sweep of conflicts and the rebuilding of indexes at full size, `Depot-Behind` among 600 members, and an edge's start with a large outbox.
Each bug's entry has its cost in disk and availability.

## The next fixes

These are ee8046af against 7d5422c6, in turn, with `bench depot --records 300000 --rate 25000 --duration 10s`. The edges' rows are of f3cea6b7, by the command above.

| | before | after |
| --- | --- | --- |
| a member's mean CPU, % of a core | 164, 165, 166 | 171, 174, 170 |
| p99 until an edit shows everywhere, ms | 191, 113, 118 | 119, 107, 106 |
| p99 of a save, ms | 90, 28, 36 | 36, 31, 32 |
| an edge's first fill, s | 4.24, 4.29, 4.21 | 4.23, 4.30, 4.29 |
| an edge's bytes for a change | 96, 102, 100 | 103, 104, 103 |
| an edge's memory, MiB | 85, 87, 83 | 89, 88, 89 |

The processor's time is worse in every run, by about 4%. That was not traced to one fix.

## The fixes after those

These are d67cf8ec against 7b8e04f3, by the same commands. The worst run applied only 20,517 edits a second, while its machine waited 218 s for its host's processors.

| | before | after |
| --- | --- | --- |
| CPU for an edit, µs | 19.7, 18.5, 20.1 | 19.6, 23.8, 20.0 |
| an edge's memory, MiB | 89, 86, 82 | 88, 90, 89 |

## Release 3.0

These are 4d49c3ad against 2.0, by the same commands. No run lost an edit.

| | 2.0 | 3.0 |
| --- | --- | --- |
| a member's mean CPU, % of a core | 171, 165, 164 | 170, 176, 175 |
| p99 until an edit shows everywhere, ms | 136, 119, 133 | 138, 139, 143 |
| p99 of a save, ms | 57, 39, 55 | 58, 49, 62 |
| p99 of a read, ms | 26, 20, 27 | 28, 24, 29 |
| with edges: p99 until an edit shows everywhere, ms | 42.8, 42.7, 44.8 | 43.2, 44.1, 43.7 |

At the median the processor's time is 6% higher. The first three tails are worse in every pair: by 4%, 7% and 7% at the median. Nothing was tuned to win that back.

These are d0c39f4c against 2.0, five runs each in turn, and the changelog gives their medians. The first run of 2.0 waited 87 s for its host's processors.

| | 2.0 | 3.0 |
| --- | --- | --- |
| a member's mean CPU, % of a core | 162, 166, 167, 167, 165 | 174, 173, 177, 177, 176 |
| p99 until an edit shows everywhere, ms | 239, 115, 105, 116, 109 | 121, 110, 125, 128, 112 |
| p99 of a save, ms | 148, 32, 33, 35, 23 | 45, 31, 42, 42, 40 |
| p99 of a read, ms | 102, 16, 16, 17, 11 | 21, 15, 18, 19, 18 |

The last fixes, from d2ef7c1c on, do not seem to be the cause. Against that commit the CPU was 173, 172, 170 for 176, 170, 167, and a save's p99 was 32, 40, 38 ms for 56, 37, 125.
