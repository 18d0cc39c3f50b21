# Compare a replica's cost with NATS, PostgreSQL and Valkey

2027-01-08. In force.

**The problem.** Every depot applies every edit on one core, so that cost decides how large a fleet can be. The lab compared only with CouchDB, which is far slower and so set no useful mark.
Its driver had 725 lines, and had never run against CouchDB itself. It is last in a92da681.

**What was chosen.** `depot-lab versus` starts a writer and one replica of each system, and measures the replica on one core. None of the three keeps concurrent edits, but each is a fast way to keep a copy.

- All four apply one writer's edits in order. So the lab learns that a replica is level by writing one more record and reading it there, and needs no counter of each system's own.
- The link passes through the lab's shaper, with no delay, which counts the bytes of all four alike. Only ours has TLS.
- PostgreSQL stores `text`. A first trial with `jsonb` made it parse what the others only store.
- The other writers are made cheap, since they are not measured. Ours syncs, checks a context for each edit, and encodes each value: about 55 µs an edit in batches of 100.
  Beside the load on one core it made only 11,000 edits a second, so a run needs five cores, and prints the rate that it reached.

**Release 1.1,** by a throwaway program with the same method: 2 million records, batches of 100 at 25,000 edits a second, median and worst of three.

| at the replica | 884e4637 | NATS 2.15 | PostgreSQL 18.6 | Valkey 9.1 |
| --- | --- | --- | --- | --- |
| µs an edit | 6.1; 6.7 | 17.5; 19.3 | 21.2; 21.9 | 5.1; 5.2 |
| bytes written | 191 | 313 | 472 | 305 |
| bytes on the wire | 79 | 159 | 347 | 305 |
| resident, MiB | 406 | 1,716 | 1,001 | 703 |

**Release 2.0,** at d57da4c3, is [below](#all-five-at-d57da4c3): 2.96, 3.09 and 2.86 µs, against Valkey's 6.94, 7.16 and 6.89. That is 0.43 times, and the target is half.

- Valkey costs more here than in the throwaway, 6.9 µs against 5.1, while 1.1 costs the same. It also writes 582 bytes against 305, probably because a store of half the size has its append-only file rewritten within the run. **Against the 5.1 we would be at 0.58, and miss.**
- Forty seconds are too short for any of these stores' steady wear.
- The backlog takes under a second, so that row is noisy.

## All five at d57da4c3

A replica on one core applies one writer's 25,000 edits a second, and has no clients. Only ours has TLS and keeps concurrent edits.
From [`depot-lab versus SYSTEM`](../internal/lab/README.md#against-other-systems) with `--records 1000000 --duration 40s --backlog 300000`, on a machine of 32 cores that ran two or three systems at once. Each figure is the median of three, with the worst in brackets.

| | d57da4c3 | release 1.1 | Valkey 9.1 | PostgreSQL 18.6 | NATS 2.15 |
| --- | --- | --- | --- | --- | --- |
| µs for an edit | 3.0 [3.1] | 6.3 [9.8] | 6.9 [7.2] | 16.9 [18.6] | 22.7 [24.8] |
| bytes written | 163 [165] | 191 [219] | 582 | 448 | 532 |
| bytes on the wire | 81 [82] | 86 [97] | 304 | 326 | 162 [163] |
| resident, MiB | 264 [274] | 486 [527] | 358 | 486 | 1,215 [1,299] |
| a new replica's copy, s | 3.2 [4.1] | 10.0 [10.9] | 4.4 [5.5] | 3.6 [4.3] | 8.7 [17.8] |
| a backlog, thousand edits a second | 373 [316] | 344 [126] | 360 [330] | 70 [66] | 64 [54] |
