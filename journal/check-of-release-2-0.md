# Check release 2.0 from outside

2027-01-08. In force, as a record of that release.

Roles, schemas, the salvage in one step, repair by block ages and a new scheduler had met no outside check. A model that wrote none of them compared the guides with the earlier lists of promises,
taught [the recorder](../docs/testing.md#the-recorder) roles and schemas, and ran it on fresh seeds.
**No run lost a write beyond the judge's excuses. One found a wrong answer, which is fixed. Three failed on what the operator did with an old edge after a give-up.**

## The runs

They had five cores, often shared with another run, on a busy machine. Two or three commits mean their merge. The last column has the most rounds to be level, beyond the transfer.

| commit | `--faults` | duration | seed | outcome | rounds |
| --- | --- | --- | --- | --- | --- |
| 04b6607d, eda0a899 | `all` | 3m | 854583784 | **fail:** `--remake` brought back 7 values | 10 |
| the same, d04b04be | `role,role,schema,schema,kill,pause,cut,wipe,restore,copy,edges` | 70s | 187772215 | pass | 0 |
| the same | `cut,kill,flip,logloss,loss,losskill,manifests,edgecut,edgemove,role,schema` | 150s | 2663684745 | **fail:** a schema was not enforced | 1 |
| 3550a988, 50530a42 | `loss,edgecopy,edgecopy,edgecut,cut,role` | 150s | 373487528 | **fail:** `--remake` brought back a value, and the judge had two faults | 0 |
| 066b68f7 | `flip,flip,cut,cut,kill,logflip,fileflip,power,schema,role,away` | 130s | 1400332417 | pass, with few faults | 5 |
| 066b68f7 | `flip,flip,flip,cut,cut,kill,logflip,fileflip,power,losskill,schema,role` | 150s | 1066642619 | pass | 0 |
| 35cd2d20, 1ef3cb09 | `plain,killall,gap,power,edgekill,edgecut,index,role,schema --bulk 8000 --rate 300` | 90s | 1430093189 | pass | 2 |
| the same | `all` | 3m | 3387294833 | pass, with a log of 16 KiB | 17 |
| 0e98e901, 1ff3bec9 | `flip,flip,flip,cut,cut,kill,shortdisk,logloss,edgecut,edgemove,schema` | 140s | 1669563261 | pass | 11 |
| d636d9b4, 54d47526 | `role,role,schema,restore,restore,copy,wipe,strand,expire,cut,kill,edges,join,remove --rate 300` | 120s | 3812708255 | pass | 2 |
| 13ac8c1c | `loss,edgecopy,edgecopy,edgecut,cut,role,schema` | 150s | 518353875 | **fail:** the operator left an outbox waiting | |
| 582cedfb | the same, with the operator corrected | 150s | 518353875 | pass | 1 |
| 582cedfb, 54d47526 | `plain,minority,wipe,rollback,edges,edgeimage,powerall,role,schema` | 110s | 421502824 | pass | 0 |

A program that lets the latest version of a role win failed within 8 s (`role`, seed 3913657545), so the new rules can fail.

Four runs by others also failed, apart from [their misses of the bound](twenty-rounds.md):

| seed | failure | cause |
| --- | --- | --- |
| 36697618 | a value came back after `--remake` | The judge's first fault, below. Its record now passes |
| 932938290 | the same, at a restored edge | Reported as the operator's, below. It was not judged again |
| 23420182 | a salvage did not list two fields | The judge's. Edges' writes had replaced both at the members while the salvage ran, and it leaves such values out. The record now passes |
| 891790635 | an edge showed a replaced value while lost writes were made again | A bug, fixed in 9c4e1d8d but for [two narrower cases](bugs/bug-remade4-ancestor-that-left-no-trace.md) |

The 22 scripts of proxies, hosts and clients pass. So do the 73 scenes of earlier bugs: 65 as written, on the merge of 3550a988 and 50530a42, and eight on 066b68f7, adapted to the new tables and to `damage give-up`.
Six of the eight keep their assertion as it was, though one needs an operator where 1.1 needed none. The scene of a lost dictionary accepts listed keys as well as ranges.
That of a killed salvage was looser, since it took the ranges from before the kills. It also passes when it takes them from the last salvage's report.

## What was found

**A member that started on damaged declarations enforced no schema.** Patches go by the last schemas read, and after a start none had been.
Refusing every patch would let one block cost more than its range, even in a cluster with no schema. So a file now keeps a copy, as one does of the roster. `TestARestartOnDamagedDeclarationsKeepsTheSchemasInForce` failed first.
A schema that no call had used before the damage is still not enforced until the repair.

**An edge that is restored from before a give-up has old writes in doubt.** It rightly holds them. The recorder's operator remade them unchecked, against the guide, and replaced values came back.
The operator was changed to empty such an edge. That is looser, since it also excuses the edge's later writes, and the runs above had that excuse.

**The judge had two faults.** It took an edge's pending write that a give-up had destroyed for one that had been removed, though D64 demands its return. Such a write may now return until the next survey, unless something replaced it.
Its new rule also took the denials of a role that had been given up for a narrowing.

## The guides

Every B promise keeps its words, and no D or W item was dropped when the guides were halved. These were put right:

| item | what was wrong |
| --- | --- |
| D32 | The wait of five rounds, where 1.1 waited two seconds, had no line in the changelog |
| D38, W21 | They had lost `disk_full`, and that an edit waits for what it replaces |
| D57 | The changelog's "1.4 times" did not except deletes |
| W9 | It had lost the limits on contexts and sessions |
| W3, W21 | They did not name roles and schemas |
| W15 | It is wider, with no line in the changelog, and gave no figures for later senders |
| W27 | It did not say that `--remake` can write twice, or after a delete |

W29 and W30 have new numbers, but each is narrower than the limit that it replaces.

## What checked each promise

| promises | check |
| --- | --- |
| B1 to B19, D1 to D5, D8 to D15, D17 to D20, D23 to D29, D31 to D41, D45, D46, D49, D58 to D68, and D48 for roles and schemas | These records, by [the judge's rules](../internal/lab/recorder/README.md) |
| parts of D21, D22, D30, D43 and D50 to D55 | The scripts and scenes |
| D64 to D67 at a tablet | One run of its own `TestATabletLosesNothingAndCountsNothingTwiceUnderFaults`, in Chromium |
| B20, D6, D7, D16, D42, D44, D47 (migration), D56, D57, D69, and sign-on | **Not checked here.** They have only their authors' tests and benchmarks |

Two things make a pass say less than it seems to. A run of `all` for three minutes draws only about half of the kinds of fault, so the targeted runs matter.
And `loss` often gives up most of the keys, which excuses tens of thousands of versions, so repair is best judged by runs without it.

## Three later failures

These are from [the runs that traced the bound](twenty-rounds.md). They were read from the records, logs and code, and none was run again.

**`wrong-writer` (784701245) is the product's, and has since been [fixed](bugs/bug-joiner1-removed-founder-has-no-name.md).** The founder m2 was removed by 114 s, and m6 was added at 129 s, during a power cut of every member.
To the end of the run m6, and no other, showed m2 as `member-2`. A joiner's identity leaves out removed founders, so `AddMember` records their names. Why m6 had no such name is not traced.
That run's old answers are W10 as written: m2 was rolled back in place and cut off, and the two calls had no session.

**The 428s (363994269, 403743689) were the judge's.** Each context came from a retry, after a salvage, of a write that was first answered before the salvage ended.
A retry repeats the first answer, so its context is rightly revoked. `isRefusable` dated a context by the retry, and now dates it by the first attempt at that member.

**`disk_full` (403743689) was probably [a waste of disk](bugs/bug-salvage3-remnants-are-copied.md), since fixed.** The recorder's disks have 256 MiB, of which 32 are reserved, and a salvage stages its work on the member's disk.
Each of six members refused it. Where the log was read, the disk had room again a second later.
