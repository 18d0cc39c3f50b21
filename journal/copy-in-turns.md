# Copy in turns with crews, and parse each record once

2027-01-08. In force.

**The problem.** A sender whose core was 47% full [used 61% of 500 Mbit/s](copy-at-line-speed.md), and added 30 ms to its crews' saves. That was with fresh records.
While any member is away, every edited record has a header. Such a store, which is Hollin's usual one, went at 33 to 38%.

**The roofline.** Such a record is 93 bytes on the line, so 80% is 540,000 a second. A sender with 55% of a core to spare has 1 µs for each, TLS and the kernel included.

## The cost of a record

From `go test ./internal/lab/seed -run - -bench Copy -cpu 1 -benchtime 1x`, once each on a busy machine, where runs differ by up to a third. Each row adds to the last.

| µs for a record | sender, fresh | sender, with headers | empty asker | asker that has the old records |
| --- | --- | --- | --- | --- |
| before | 0.49 | 1.94 | 1.02 | 1.92 |
| a lone change is not folded and encoded again; no cursor for a narrow record; a quicker `codec.Reader` | 0.61 | 0.78 | 0.61 | 1.43 |
| the record is parsed in place | 0.54 | 0.71 | 0.70 | 1.36 |
| tables with a vocabulary, which came meanwhile | 0.63 | 0.73 | 0.66 | 1.48 |
| no allocation for a key or a removal, and fewer copies of structs | 0.65 | 0.78 | 0.69 | 1.42 |

The last step gained nothing that this noise lets one see. Fresh records lost their own path, and cost a little more. The profile is now flat.

## Turns in place of rests

A sender rested for at least as long as it had worked, and kept 15% of the core idle. Its work also counted as a full core, which spaces syncs out.
Both ends of a state delta and of a replay now take [the scheduler's turns](crews-first.md), and the asker's rule for resting has gone.

    depot-lab bench return --warmup 4s --duration 12s --audit 4 --memory 160MiB --records 5000000 --mbit 500 --after 35s

Three runs each, in turn, on an otherwise idle machine of 32 cores whose memory had been touched beforehand. "After" has the turns and the first two steps above, which were not timed apart.

| | line used: before | after | ms added to the sender's p99: before | after |
| --- | --- | --- | --- | --- |
| a state delta of every record | 33 to 38% | 58 to 67% | 41 to 45 | 2 to 9 |
| `--empty` | 34 to 38% | 75 to 83% | 47 to 56 | 12 to 16 |
| `--empty --mbit 100 --records 4000000 --after 48s` | 99% | 99% | 31 to 46 | 7 to 11 |
| `--fresh --mbit 100 --records 2000000 --duration 16s`: a replay of 20 s, which takes 5.6 | | | 20 to 32 | 4 to 16 |
| `--own-rate 1500 --records 4000000 --after 45s`: a core that is 75% full | did not finish | 36 to 48% | | 22 to 182 |

The first row is limited by the asker's core. A fifth of that went to a sweep of the conflict index, which now slows down during a state delta.
With that, the last step, and a cheaper stream, the first two rows gave 78% and 84%, adding 8 and 2 ms. That is one run: in two others the host withheld a quarter of the cores, and neither copy ended in time.

**The price.** A copy always has its turn. On a core that is nearly full, it takes the slack that bursts of calls need.

**Not built.** Tables as they are would serve only an empty asker, and the one that misses most is not empty. Several senders would not help an asker whose own core is the limit.

## Members that return together

    depot-lab bench catch-up --down 0 --records 500000 --rate 12500 --mbit 50 --own-rate 150 --after 25s --members 9 --cuts 30s,30s,30s

Before this work, three of nine took 9.7 to 13.8 s, and one of seven 6.9 to 7.9. That is 1.2, 1.7 and 1.8 times as long, on a host that withheld up to 30% of the cores.

The same runs found a fault in the turns. With them, and with the rest that long calls had meanwhile been given after a stall, one member took 37.9 s, and three up to 45.8.
Their senders shared crowded cores, so turns came slowly, and the old floor of a fifth had gone. A copy's slice now stretches to a third of its last wait.
In a small scene on three crowded cores, a replay of 42,000 edits went from 2.6 s to 0.9, once each. **The larger scene has not been run again.**

## Twelve hours, in proportion

    depot-lab bench return --fresh --records 625000 --memory 16MiB --log-limit 128MiB --rate 45000 --batch 4 --own-rate 50 --frames 300 --duration 373s --after 15s --mbit 180

That is 27 edits a record, at a 64th of the size, on three cores of a busy machine. **Neither run reached its final check,** since the lab or the member fell behind. These figures were read from the logs and the folders.

| at the member that stays | before tables had a vocabulary, at 60,000 edits a second | after |
| --- | --- | --- |
| bytes of store for each of the first records | 325 | 417 |
| log, MB | 106 | 95 |
| store, snapshot and log during the return, MB | not read | 498 |
| resident MiB, afterwards | 61 | not read |
| the return's state delta | installed after 7.3 s on 240 Mbit/s | not within 15 s |

The load creates and deletes 1.35 keys for each record meanwhile, and no tombstone can go. By proportion, two such stores and a full log are 39 GiB, so the guide now allows 40, not 32.
Twelve members in turn were tried with 62,500 records (`bench absence --members 14 --away 12`). No run finished: three ran out of time, and three had the fault above.

## At e831609d

2027-01-09. The scenes were run again, and two trims were tried and taken back.

    depot-lab bench return --dir /dev/shm --warmup 3s --duration 8s --audit 4 --memory 160MiB --after 26s --records 5000000 --mbit 500

Three runs of each build, in turn, on the idle machine. The four scenes ran at once, on eight cores each, and the last two had `--after 30s`.
In all 24, the two ends held the same records afterwards, and one record in 256 was also checked against the load. The asker has no crews.

| | line used, %: e831609d | trimmed | ms added to the sender's p99: e831609d | trimmed |
| --- | --- | --- | --- | --- |
| a state delta of every record | 89; 83; 81 | 75; 81; 86 | 2; 10; 4 | 13; 8; 6 |
| `--empty` | 93; 86; 86 | 92; 94; 93 | 5; 12; 9 | 5; 2; 5 |
| `--empty --mbit 100 --records 2000000` | 99; 99; 99 | 98; 99; 99 | 4; 0; -1 | 0; 2; 2 |
| `--own-rate 1500 --records 3000000` | 53; 50; 41 | 48; 63; 60 | 19; 34; 23 | 25; 35; 18 |

The load took 27 to 35% of the sender's core, and 60 to 71% in the last row. In the first runs it took 40 to 45%, and 75%. So some of the gain since then may be the host's.

**The roofline.** At 80% of the line a record comes every 1.86 µs. In a profile of real members on a busy machine, the sender spent 1.13 µs on each, and an asker that had the old records 1.51.
So the sender needs 61% of its core, and the last row cannot reach the target unless its cost falls by a third to a half. The asker needs 81%, beside its spool, and its core was 91 to 97% full in the first row.

| µs for a record | sender | asker |
| --- | --- | --- |
| walking its store | 0.45 | 0.40 |
| parsing its own record | 0.21 | 0.10 |
| writing or reading the columns | 0.28 | 0.26 |
| joining, and writing the table | | 0.53 |
| TLS and the socket | 0.13 | 0.10 |

Apart from system calls, no function had over 6% of either end to itself.

**The trims,** by `BenchmarkCopy/return`. Each row adds to the last, and each figure is a median.

| µs for a record | busy machine, 18 runs: sender | asker | idle machine, 3 runs: sender | asker |
| --- | --- | --- | --- | --- |
| e831609d | 0.74 | 1.30 | 0.81 | 1.29 |
| fewer copies of structs, no search for a lone version, and keys compared by words | 0.75 | 1.30 | | |
| counters and times read without the test for one byte | 0.74 | 1.24 | 0.78 | 1.22 |

That is 5% at most. The second and fourth scenes may have gained, but the ranges overlap, and the state delta that they were for did not. So their special cases were not kept.

**Not built.** A large gain needs less work, not quicker work: a sent form that is the stored one, so that the sender need not parse a record, nor the asker encode it again. That needs a new format.
