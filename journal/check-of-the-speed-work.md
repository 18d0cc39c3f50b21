# Check the speed work from outside

2027-01-08. In force.

The work after a92da681 rewrote the stored form, compaction, the log's syncs, the reading of links, the routes, salvage and the handling of connections.
A model that wrote none of it ran [the recorder](../docs/testing.md#the-recorder) on fresh seeds. **No run lost a write or read a wrong value. Two pushes got a wrong error, which is fixed. Some runs missed the bound of 20 rounds, and that is not cured.**
The runs had two to six cores of a machine of 32, whose load was 25 to 160. Other programs often shared those cores, at a higher priority than members take.

## What it found

| finding | cause | outcome |
| --- | --- | --- |
| A push got `home_unreachable` with no fault to allow it | The member learnt of its expiry between an edge's pull and its push | It now answers `syncing`, as to any call. The judge is unchanged |
| A push got 503, and its writes then showed (at a92da681, seed 891990115) | The member stopped while the push waited for its sync | It now answers `outcome_unknown`. An edge pushes again after either |
| `loss` and `losskill` mostly damaged nothing, and so passed | They searched a table for a key's bytes, and like keys had become patches | They decode the keys, and a test ties that to the store's writer. Earlier passes on the new tables prove little |
| No run made a member busy | A beat needs 10,000 edits a second on one core | `--bulk` |
| Members took 21 to 79 rounds to be level | A log of 16 KiB on ext4, on crowded cores; see below | Open |

`logloss` still searches a log for a key's bytes. It hit both copies 3 times of 3 with a log of 4 MiB, and 2 times of 12 with one of 16 KiB, which soon drops the edit.

By its code, a refused push can still have made its earlier operations, and a relayed one whose answer is lost gets `home_unreachable`. No run showed either, and an edge is safe from both.

## The missed bound

`--faults all` always sets `--log-limit 16KiB`. A member must then flush its store for every few dozen edits that it takes, so a replay is slower than the bound allows for.
The first guesses were a slow snapshot and a member's patience with overloaded neighbours. Timers in a scratch build showed that neither was the main cause.
These runs repeat the first phase of seed 891990115, in which a member is away for two minutes. They had unequal shares of the cores, so they show that the miss is old, and not which commit is better.

| commit | log | rounds to be level | one member's replay of 8,700 to 8,800 edits |
| --- | --- | --- | --- |
| a92da681 | 16 KiB | 153 | |
| 1e60a9db | 16 KiB | 49 | |
| 721174d9 | 16 KiB | 37, and 325 | in the second, sent in 0.2 s and taken in 8 s |
| 721174d9 | 4 MiB | 3 | taken in 0.6 to 1.4 s |

Seed 1 with `away,expire`, a log of 16 KiB and no ext4 passed at both a92da681 and 1e60a9db, in 9 and 5 rounds. The miss of 21 rounds was two state deltas in turn at several members.
A member with so small a log could ask for a state delta instead of a replay that exceeds it. [That has since been built](twenty-rounds.md).

## The runs

Calls are the recorded reads and writes. *Low* is a scratch build on one processor, whose thresholds for beats, shared syncs, backlogs and heavy streams were lowered until a light load passes them.
Coverage counters showed that the runs with `--bulk` reached beats, paced saves, merges of tiers and the indexes' rechecks, and the low ones backlogs, narrow trees and the plane.

| commit | faults and options | seed | calls | verdict |
| --- | --- | --- | --- | --- |
| before 92280fee | `plain,oneway,wipe,copy,expire --members 8`, in the suite | 1 | 12,922 | **fail:** `home_unreachable` |
| 92280fee | `plain` | 654873351 | 30,160 | pass |
| 729ba906 | `cut,loss,edgecut --duration 40s --rate 300` | 635262721 | 29,284 | pass, with few keys hit |
| 729ba906 | `all --duration 3m` | 891990115 | 132,120 | **fail:** 79 rounds |
| 1e60a9db | `plain --members 4 --bulk 24000 --rate 300 --duration 30s` | 50696810 | 7,038, and 75,000 bulk edits | pass |
| 1e60a9db | `plain --hands 1 --members 4 --bulk 24000 --rate 200 --duration 40s` | 268183749 | 9,437, and 280,000 bulk edits | **fail:** the first `--bulk` left its own siblings out of the conflicts that it expected |
| 1e60a9db | `plain --members 57 --rate 40 --duration 30s` | 612336929 | 3,766 | pass |
| 00a83aac | `plain,power,powerall,killall --hands 1 --members 4 --bulk 24000 --rate 200 --duration 50s` | 964438772 | 9,211, and 226,000 bulk edits | pass |
| 41cbd4f9 | `cut,loss,edgecut --duration 40s --rate 300` | 723226491 | 20,453 | pass |
| 41cbd4f9 | `known,edgecut --duration 50s --rate 300` | 222390415 | 27,461 | pass |
| 41cbd4f9 | `cut,logloss,losskill,edges,index --duration 50s --rate 300` | 292531223 | 26,661 | pass |
| 2a039426 | `all --duration 3m` | 403743689 | 72,059 | **fail:** 37 rounds |
| 2a039426, low | `plain,oneway,power,powerall,slowline,gap --members 4 --rate 250 --duration 80s` | 844164284 | 25,576 | pass |
| 9df810fc, low | `plain,oneway,wipe --members 60 --rate 60 --duration 40s` | 946215858 | 4,851 | pass |
| 721174d9 | `plain,wipe,restore,flip,logflip,index,edges --hands 2 --members 4 --bulk 8000 --rate 150 --duration 70s` | 585074769 | 9,615, and 137,000 bulk edits | pass |
| 27a341fe | `wipe,restore,copy,rollback,minority,strand,join,remove,fileflip,manifests,eio,full,slowdisk,readerr,edgepower,edgeimage --duration 80s --rate 200` | 224627910 | 13,927 | **fail:** 21 rounds |
| 2bda4df1 | `resync,stock,slowline,gap,killall,index --duration 30s --rate 200` | 18762336 | 13,143 | pass |
| af50cd34 | `plain,gap,oneway --hands 1 --members 4 --bulk 24000 --rate 200 --duration 60s` | 571958805 | 12,800, and 301,000 bulk edits | pass |
| af50cd34 | `cut,loss,logloss,losskill,edgecut,edgemove --duration 90s --rate 300` | 550838200 | 53,618 | pass |
| af50cd34 | `known,edges,wipe,restore --duration 60s --rate 250` | 201352831 | 24,996 | pass |
| 31ce512f | `all --duration 3m` | 645208331 | 99,526 | pass |
| f54105be | `plain,oneway,wipe,join,remove --members 57 --rate 80 --duration 60s` | 957791624 | 8,812 | pass |
| f54105be | `all --duration 3m` | 891790635 | 89,229 | **fail:** 26 rounds |
| f54105be | `plain --rate 300` | 968228741 | 27,114 | pass |
| f54105be | `cut,loss,edgecut --duration 40s --rate 300` | 72111031 | 23,279 | pass |

## The judge and the promises

| change since a92da681 | verdict |
| --- | --- |
| `endsAncestry` no longer excuses a remade write | stricter |
| A salvage's listed `$max` or `$min` is read as its field | a parser's error; as strict |
| The faulty edge sends its home's disk | follows the protocol |
| The operator wiped an edge with a write in doubt | looser, and since replaced |
| The operator unblocks such a write at once, in a phase with a loss | excuses no lost or returning value. It accepts a wait that used to fail D67, which W27 now lists |
| A beaten `$max` or `$min` may show again if its better is in a range that was given up | looser in that case alone, until the next survey; the beaten value is owed in exchange |

No B promise has changed. W27 is wider and the slowest supported line is faster, each with a line in the changelog. W29 has ended.
D57 still says that a store stays under 1.6 times its size while a member is away. That holds for compacted records, and [a running store was measured](copy-in-turns.md#twelve-hours-in-proportion) at 325 and 417 bytes a record, against 86.
