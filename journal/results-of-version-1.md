# Report every run, with its misses: version 1 on one machine

2027-01-05. In force, as a record of that release.

These are the benchmarks that fit on one machine: 32 EPYC cores of a shared host, with nothing else running unless it says so. *Old* is `174ae7b`, which has the protocol and store of `00cc468`.
*New* is `a28e78f`. After it came only fixes of defects. There were 50 minutes for them all, so **every run is shorter than the standard, and several were made fewer than three times.**
Every run is listed, in the order of seeds 1, 2 and 3. None that reached its final check lost an edit. [Runs of earlier commits](#earlier-commits) follow.

## `wide`, `storm`, `split` and `small`

The folders are in `/dev/shm`. The new members have 8 neighbours and a linger of 200 ms, which the lab gives to more than twelve members a core. **So these test numbers of members, and not the overlay that a real cluster has.**
[With that overlay](still-routes.md) 600 members overload the machine. The lab had a patch that printed how the members converged.

| `depot-lab bench` | must | old | new | |
| --- | --- | --- | --- | --- |
| `wide --warmup 5s --duration 12s --idle 10s`: MiB | 80 | 57 | 61; 65; 66 | met |
| idle, kB/s | 5 | 2.0 | 1.8; 2.1; 1.8 | met |
| everywhere p99, ms | | 724 | 1,000; 1,007; 1,045 | |
| `wide --members 1000 --rate 500 --warmup 6s --duration 15s`: MiB | 80 | not run | 68; 67; 69 | met |
| with `--idle 8s`, once: kB/s | 5 | | **5.6** | **missed** |
| everywhere p99, ms | | | 1,232; 1,083; 1,140 | |
| `split --warmup 5s --duration 35s --log-limit 1MiB`: rounds | 20 | 10.4 | 16.7; 14.0; 14.6 | met |
| `storm`, at its full length, twice: siblings in a read, by thirds | level off | not run | 42, 47, 49; 43, 46, 49 | nearly level |
| the most siblings; rate times latency | | | 85 and 80; 165 and 164 | |
| other keys' p99, over normal | 2 | | 1.15; 1.22 | met |
| the resolved record, once | as one author's | | 196 bytes, with a context of 43, after 62 s | met |
| `storm --documents --duration 24s`: the total | exact | | 2,380 increments by 540 members; a read takes 3.4 ms | met |
| its context, at first and after 271 s | folded | | 26.2 and **22.4 kB** | **not shown** |
| `small`, beside `wide`: MiB at the start | 90; aim 40 | 156; 156; 167 | 29; 32; 32 | met, with the aim |
| after its load | | 199; 199; 201 | 63; 48; 47 | |

- **Idle traffic at 1,000 members** was counted from 8 s after the check, and the standard rests for 20. That may be too soon for the last reports, but we did not run it again. An earlier commit sent 1.8 kB/s after 10 s.
- **Siblings** still rose by 5 and 6% in the last third of 30 s, at under a third of rate times latency.
- **A counter** takes about ten minutes to fold among 600 members, and we waited for four and a half, with other benchmarks beside it. A first run was stopped after 145 s of that wait, and so printed no figures. With 100 members, on a busy machine, 800 increments by 95 were folded in 90 s: the context fell from 5,154 bytes to 79, and the total stayed exact.
- At `c514e79`, with one member profiled, `split` took 15.3 rounds and 1,000 members took 79 MiB.

## `aged`

`aged --idle 6s --warmup 3s --duration 10s`. All four ran at once, on eight cores each. Every figure must be within 1.1 times a new cluster's, and the new code **met** that.

| | idle CPU, % of a core | idle traffic | resident | CPU under load | everywhere p99 | save p99 |
| --- | --- | --- | --- | --- | --- | --- |
| new | 0.17 in each, against 0; 0.17; 0.17 | 1.00 in each | 0.99; 1.00; 1.00 | 0.89; 0.87; 0.89 | 1.00; 1.00; 1.01 | 0.90; 0.93; 0.93 |
| old, once | 58.7, against 0.17 | 1.00 | 5.1 | 9.9 | 19 | 102 |

## `depot`

`depot --records 5000000 --memory 256MiB --settle 0 --warmup 25s --duration 20s`, alternately. That is an eighth of the records, and too short for compaction to settle.

| | must | old | new | |
| --- | --- | --- | --- | --- |
| µs an edit | 0.6 times | 19.9; 20.2; 19.8 | 18.1; 18.7; 17.6 | **0.91 times: missed** |
| wire bytes an edit | 130; aim 115 | 109 in each | 77; 77; 78 | met, with the aim |
| save p99 over a bare fsync's, ms | 20 | 21.1; 11.0; 10.4 | 9.0; 11.0; 8.8 | met |
| read p99, ms | 20 | 13.3; 7.5; 7.2 | 6.1; 6.0; 5.5 | met |
| bytes written an edit | 450 | 351; 358; 355 | 346; 346; 348 | met |
| resident, MiB | | 277 in each | 268; 271; 271 | |
| data folder, GiB | | 1.05 in each | 0.68 in each | |
| ready after SIGKILL, s | | 0.7; 0.5; 0.6 | 0.7; 0.7; 0.8 | |
| everywhere p99, ms | | 117; 103; 103 | 88; 96; 84 | |

[Three earlier pairs](overlap-cache-misses.md), with a longer warm-up, gave 0.85 times.

**At 40 million records,** `depot --seed 1 --members 4 --settle 0 --warmup 150s --duration 30s` ran with and without `--documents`, both at once, on 16 cores each. **That was a mistake, and neither run counts.**

- With plain values the lab's side could not keep up: 17,963 edits failed, and edit-to-everywhere was 10 s at the median. Nothing acknowledged was lost. The real member took 15.3 µs, 80 wire bytes and 299 written bytes an edit,
  658 MiB of memory and 4.3 GiB of disk. Its save p99 was 11.0 ms over a bare fsync's, its read p99 was 10.9 ms, and it was ready 2.1 s after SIGKILL.
- With documents there are **no figures.** We stopped it when its final check had run for 425 s, and had read 31 million records.

So the figures that stand for this size are [an earlier commit's](#depot-with-40-million-records), and for documents [those of a busy machine](document-layout.md#making-the-merge-cheap).

**Other values,** in wire bytes an edit: `depot --members 4 --no-pin --records 200000 --memory 256MiB --settle 0 --warmup 10s --duration 6s`, old and new at once, beside an idle cluster of 600.
The real JSON is the 41,653 shapes of 100 to 600 bytes in botocore 1.43.11.

| `--values` | raw | must | old | new | |
| --- | --- | --- | --- | --- | --- |
| real JSON | 351 to 354 | 1.5 times the old, and raw + 40 | 124; 124; 124 | 85; 86; 85 | met |
| `random` | 271 | the same | 254; 256; 256 | 270; 271; 286 | met |

## `outage`

`outage --every-record --members 7 --records 2000000 --memory 256MiB --log-limit 64MiB --warmup 10s --duration 15s --after 45s`, once, and not with the old code. **That is a twentieth of the records.**

| | must | |
| --- | --- | --- |
| caught up, after 109 s and 2.7 million edits | 600 s at full size | 33.4 s. Twenty times that is **668 s: not shown, and probably missed** |
| the sender's save p99, over its normal 16 ms | 2 | **3.05: missed** |
| bytes over the compressed size missed; the sender's CPU | | 1.22; 66% |
| its own offline edits leave after | | 0.4 rounds |

## Earlier commits

These were made some hours before, in 70 minutes. Here *new* is whichever commit is named.

### `wide`, `storm` and `split`

New is `1b6eb7f`, and all have `--dir /dev/shm`.

#### With the members' defaults, 600 no longer fit on 32 cores

`wide --warmup 8s --duration 20s --idle 10s`, with seeds 1, 2 and 3, alternately. A `small` ran beside each.

| | must | old | new |
| --- | --- | --- | --- |
| resident, MiB | 80 | 62; 56; 68 | 61; 63; 70 |
| idle, kB/s | 5 | 2.2; 2.0; 2.0 | **10.7; 9.2; 7.5: missed** |
| everywhere p99, ms | | 648; 587; 616 | 14,387; 8,419; 4,296 |
| received twice | | 0 | 60; 58; 36% |
| cores busy | | 20; 18; 18 | 30; 30; 30 |

The old code had 8 neighbours, and stretched its linger to 150 ms when it was starved of CPU. The new has 16, and no such rule, since a depot has a core to itself. One run each, with 16 unless it says:

| | |
| --- | --- |
| as above, with a linger of 100 ms | p99 7,750 ms, 32 cores |
| 150 ms, and `--idle 20s` | p99 3,960 ms, 71 MiB, 31 cores; **8.1 kB/s idle** |
| 150 ms and 8 neighbours | p99 871 ms, 76 MiB, 27 cores; 1.9 kB/s idle |
| the defaults, `--rate 100 --warmup 3s --duration 6s --idle 20s` | p99 1,055 ms, 56 MiB, 26 cores; 1.1 kB/s idle |
| `storm --duration 30s`, 150 ms | **no figures.** The machine stayed full, the members had not been seen to converge, and we stopped it 110 s after its load |
| `storm --documents --duration 24s`, 150 ms | the total was exact; p99 6,529 ms |
| `split`, as below, 150 ms | **33.5 rounds** |

So 16 neighbours are quiet when idle, unless the cluster has just been overloaded. We did not find what is sent then. [A later `storm`](still-routes.md) did recover, and showed why that is slow.

#### With 8 neighbours and a linger of 200 ms

The lab now passes these when there are more than twelve members to a core. **Such a run tests numbers of members, and not the overlay that a real cluster has.**

| `depot-lab bench` | must | runs | |
| --- | --- | --- | --- |
| `wide --warmup 6s --duration 15s --idle 10s`: resident | 80 MiB | 69; 65 | met |
| idle | 5 kB/s | 1.8; 1.7 | met |
| p99; cores busy | | 1,076 and 1,005 ms; 27 and 22 | |
| and `--members 1000 --rate 500`: resident | 80 MiB | **86.6** | **missed** |
| idle; p99; cores busy | 5 kB/s | 1.8; 2,330 ms; 31 | met |
| `storm --duration 30s`: siblings, by thirds of 15 s | level off | **40, 47, 54; 42, 65, 91** | **not shown** |
| the most siblings; rate times latency | | 85 and 181; 173 and 182 | |
| the resolved record | as one author's | 195 bytes, with a context of 42, after 62 s, in both | met |
| other keys' p99, over normal | | 1.37; 4.28 | |
| `storm --documents --duration 20s` | an exact total | 1,926 increments by 500 members; a read takes 10 ms, and its context is 25 kB; p99 1,030 ms | met |
| `split --warmup 5s --duration 35s --log-limit 1MiB` | 20 rounds | **24.6; 21.7**, all by state delta | **missed** |

The old code's `storm` and `split` were not run again. [Earlier](results-before-version-1.md), at their full length, they had 26 to 33 siblings, and took 12 to 14 rounds.

### `small` and `aged`

| `small`, beside the first `wide` runs | must | old | new, `1b6eb7f` |
| --- | --- | --- | --- |
| resident at the start, MiB | 90, and the aim is 40 | 163; 156; 162 | 32; 33; 32: met, with the aim |
| after its load | | 200; 197; 199 | 75; 51; 50 |

`aged --idle 6s --warmup 3s --duration 10s` ran at `5c1e9d1`, on six cores of a machine that was otherwise busy. Seed 1, and one run of the old code, were in a final check when we stopped them, at 70 and 80 s. Seeds 2 and 3:

| over a new cluster's | idle CPU | idle traffic | resident | CPU under load | everywhere p99 | save p99 |
| --- | --- | --- | --- | --- | --- | --- |
| must 1.1 | 0.17% of a core, against 0.17 and 0 | 1.00; 1.00 | 0.94; 1.01 | 0.99; 1.00 | 1.06; 1.00 | **1.23**; 0.95 |

### `depot`, with 40 million records

`depot --seed 1 --settle 0 --warmup 290s --duration 30s`, once, at `5c1e9d1`. That is 5 minutes of load where the standard is 18, so **the folder had not reached its full size, and compaction may not have settled.**

| | must | |
| --- | --- | --- |
| CPU an edit | | 18.6 µs |
| wire bytes an edit | 130; aim 115 | 81: met, with the aim |
| save p99 over a bare fsync's | 20 ms | **21.0: missed** |
| read p99 | 20 ms | 10.2 |
| resident | 1.5 GiB | 1,030 MiB |
| the data folder, with a member away | 16 GiB | 5.2 |
| written an edit | 450 bytes | 316 |
| ready after SIGKILL | 30 s | 2.6 |
| everywhere p50; p99 | | 76; 100 ms |

Its final check took 343 s. **Documents were not run at this size:** their check would take about 20 minutes, and a run could have 15.

### `depot`, old against new

`depot --records 5000000 --memory 256MiB --duration 25s`, after 60 s of load, with seeds 1, 2 and 3, alternately. New is `4e97dfb`. The host took time from the first old run.

| | must | old | new |
| --- | --- | --- | --- |
| µs an edit | 0.6 times | 21.1; 19.8; 20.0 | 18.5; 18.3; 18.5. **0.93 times: missed** |
| wire bytes an edit | 130 | 110; 110; 110 | 78; 78; 79 |
| save p99 over a bare fsync's, ms | 20 | 12.9; 8.6; 14.7 | 9.6; 10.6; 11.5 |
| read p99, ms | 20 | 8.6; 5.7; 5.7 | 5.6; 7.1; 7.9 |
| bytes written an edit | 450 | 471; 470; 471 | 433; 428; 435 |
| resident, MiB | | 279; 282; 281 | 273; 279; 276 |
| data folder, GiB | | 1.30 in each | 0.90 in each |
| ready after SIGKILL, s | 30 | 0.8; 0.7; 0.7 | 0.8; 0.7; 0.8 |
| everywhere p50, ms | | 87; 86; 85 | 76; 75; 76 |
| everywhere p99, ms | | 104; 101; 207 | 86; 84; 91 |
| cores busy, with the stand-ins | | 19 | 22 |

### Documents against plain values

`depot --seed 1 --records 2000000 --memory 256MiB --warmup 25s --duration 20s`, once with `--documents` and once without, at `cb853a8`.
[Three earlier pairs](encode-once.md), which were smaller and overloaded, gave 1.56 times the CPU.

| | must | plain | documents | |
| --- | --- | --- | --- | --- |
| µs an edit | 1.5 times | 17.4 | 20.8 | 1.20: met; the aim of 1 is missed |
| store, MiB; data folder, GiB | 1.5 times | 290; 0.42 | 273; 0.37 | met |
| wire bytes an edit | no more; aim 70 | 77 | 49 | met, with the aim |
| bytes written an edit | | 321 | 252 | |
| save p99 over a bare fsync's; read p99, ms | 20; 20 | 9.2; 5.2 | 17.2; 9.2 | met |
| resident, MiB; ready after SIGKILL, s | | 278; 0.7 | 276; 1.0 | |
| everywhere p99, ms | | 91 | 147 | |

### `outage`

`outage --every-record --members 7 --records 2000000 --memory 256MiB --log-limit 64MiB --warmup 10s --duration 15s --after 70s`, once, at `5c1e9d1`. **That is a twentieth of the records.**
It had 22 cores, and ran beside `aged` and the final check of `depot`, whose stand-ins could use the sender's core.

| | must | |
| --- | --- | --- |
| caught up, after 109 s and 2.7 million edits | 600 s at full size | 33.3 s. Twenty times that is **666 s: not shown, and probably missed** |
| the sender's save p99, over its normal 18 ms | 2 | **4.23: missed** |
| bytes over the compressed size missed | | 1.21 |
| its own offline edits everywhere | | 6.5 s |

### The main job, against the first version that worked

`wide --members 16 --records 200000 --memory 256MiB --rate 5000 --sample 250 --away 0 --idle 0 --warmup 3s --duration 10s`, on disk, with seeds 1, 2 and 3, alternately. Each version ran under its own lab.

| | `ff26845` | `cb853a8` |
| --- | --- | --- |
| **everywhere p99, ms** | 274; 285; 202 | **89; 83; 84** |
| everywhere p50, ms | 106; 112; 91 | 76; 75; 75 |
| save p99, ms | 164; 201; 143 | 9.7; 5.4; 5.8 |
| a member's CPU, % of a core | 53; 44; 49 | 25; 23; 25 |
| the largest member, MiB | 227; 217; 222 | 124; 118; 134 |
| wire bytes an edit | 109; 109; 111 | 82; 82; 83 |

## In summary

These have not been repeated. Every run was shorter than the standard.

| benchmark | target | version 1 |
| --- | --- | --- |
| `depot --documents`, with 40 million records at half the rate, [on a busy machine](document-layout.md#making-the-merge-cheap) | 1.5 times the CPU and disk of plain values, and no more wire bytes | 0.7 and 0.9 times the CPU, which shows the noise; 0.94 times the disk; 0.67 times the bytes |
| `depot`, with real JSON and with random bytes | 1.5 times the earlier code's wire bytes; raw + 40 | 0.69 and 1.06 to 1.12 times; at most raw + 15 |
| `outage`, at a twentieth of its size, once | 600 s; the sender's saves within 2 times | **668 s by proportion, and 3.1 times: missed** |
| `aged` | within 10% of a new cluster | within 1%, or better. **Release 2.0 misses it in memory:** [8 MiB more after a year of runs, and 260 after the million](retirements-in-memory.md) |
| `wide`, with 600 and 1,000 members | 80 MiB each; 5 kB/s idle | 66 and 69 MiB; 2.1 and, after a short rest, **5.6 kB/s: missed at 1,000** |
| `storm`, twice | siblings level off; a resolved record is small | 42, 47 and 49 by thirds, so nearly level; 196 bytes |
| `storm --documents`, once | an exact total | exact |
| `split` | 20 rounds | 14 to 17 |

The last four ran with 8 neighbours and a longer linger, because 600 members with 16 overload 32 cores.
