# Check release 2.0 again, after its last fixes

2027-01-09. In force, as a record of that release.

Edges' ancestors, the setting aside of writes and more speed work came after [the first check](check-of-release-2-0.md). A model that wrote none of the code listed the promises again,
and ran [the recorder](../docs/testing.md#the-recorder) with every kind of fault. It changed neither the judge nor the rig, and ran no seed twice.

**In 33 runs and 3.1 million calls, no write was lost beyond the judge's excuses. Six runs failed:** one on a wrong answer at an edge, which is fixed, two on stated limits, and three on time alone.
After the last fix, four runs of five passed, and one of `all` missed the bound on rounds.
[Five more runs](#five-more-runs-with-cores-of-their-own) followed, and three of those failed.

## The runs

The seeds are fresh, but for 614456024, 577087042 and 901187078, which had failed before. A seed does not fix the timing, so their passes do not show that the old scenes recurred.
Each run had four cores of a busy machine. Those at dbf8dd61, which has the last fix and the last speed work, shared theirs with the whole suite. *Rounds* are the most to be level, beyond the transfer, at surveys that needed no operator. The next three columns count [the excused refusals](#refused-contexts).

| commit | `--faults` | seed | calls | rounds | salvaged | expired | edge's disk | outcome |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 624a801b | `all --duration 3m` | 614456024 | 50,071 | 5 | 243 | 4 | 70 | pass |
| 624a801b | `all --duration 3m` | 577087042 | 136,879 | 11 | 838 | 637 | 193 | pass |
| 624a801b | `plain` | 803124583 | 37,153 | 0 | 0 | 0 | 0 | pass |
| 624a801b | `edges,edgepower,edgeimage,plain,wipe,restore --duration 2m` | 962993793 | 78,633 | 0 | 0 | 0 | 188 | pass |
| 624a801b | `all --duration 3m` | 901187078 | 163,846 | 2 | 0 | 891 | 0 | pass |
| 624a801b | `known,edges,cut --duration 2m` | 22815686 | 47,055 | 3 | 364 | 0 | 32 | pass |
| 624a801b | `away --duration 1m` | 856259265 | 108,198 | 0 | 0 | 0 | 0 | pass |
| 624a801b | `all --duration 3m` | 782846488 | 153,634 | 4 | 0 | 831 | 0 | pass |
| 624a801b | `all --duration 3m` | 452576032 | 197,850 | 9 | 0 | 872 | 162 | pass |
| d4cd70f3 | `power,powerall,eio,rollback,readonly,full,edgepower,edgeimage --duration 2m` | 843224039 | 94,463 | 0 | 0 | 0 | 170 | **fail:** W10 |
| d4cd70f3 | `wipe,restore,strand,minority,copy,cut,edgecut,edgemove --duration 2m` | 392098947 | 82,442 | 1 | 0 | 0 | 0 | pass |
| d4cd70f3 | `role,role,schema,schema,index,index,plain,wipe,restore,copy,edges --duration 2m` | 670842270 | 87,413 | 0 | 0 | 0 | 213 | pass |
| d4cd70f3 | `slowline,resync,stock,index --duration 2m` | 15296970 | 98,779 | 0 | 0 | 107 | 0 | pass |
| d4cd70f3 | `flip,flip,logflip,logloss,manifests,fileflip,cut,kill,readerr,slowdisk --duration 2m` | 465285871 | 75,383 | 0 | 5 | 0 | 0 | pass |
| d4cd70f3 | `gap,oneway,killall,expire,join,remove,edgemove,edgecut --duration 2m` | 384446548 | 89,160 | 3 | 0 | 79 | 0 | pass |
| d4cd70f3 | `all --duration 3m` | 581525113 | 144,137 | 6 | 1,182 | 595 | 182 | pass |
| d4cd70f3 | `all --duration 3m` | 256288277 | 57,112 | 6 | 316 | 18 | 89 | pass |
| d4cd70f3 | `plain,killall,power --members 4 --hands 1 --bulk 8000 --rate 200` | 544267598 | 13,121 | 6 | 0 | 0 | 0 | pass |
| d4cd70f3 | `loss,losskill,edgecopy,edgecut,edgemove,cut,wipe,role --duration 150s` | 225986411 | 106,147 | 1 | 1,604 | 0 | 125 | **fail:** W28 |
| d4cd70f3 | `plain,oneway,wipe,edges --members 7 --uncallable 2 --edges 3 --rate 300 --duration 2m` | 353105290 | 65,771 | 6 | 0 | 0 | 174 | pass |
| d4cd70f3 | `all --duration 3m` | 752706319 | 162,108 | 23 | 1,362 | 400 | 343 | **fail:** 24 rounds |
| 3145220d | `power,powerall,eio,readonly,full,edgepower,edgeimage --duration 2m` | 304086299 | 93,220 | 1 | 0 | 0 | 161 | pass |
| 3145220d | `loss,losskill,edgecopy,edgecut,edgemove,cut,wipe,role --duration 150s` | 392574120 | 57,838 | 3 | 614 | 0 | 2 | **fail:** a bug |
| 3145220d | `edges,wipe,wipe,restore,cut,minority --edges 3 --duration 2m` | 961442834 | 78,824 | 1 | 0 | 0 | 341 | pass |
| 3145220d | `all --duration 3m` | 368515113 | 149,874 | 3 | 73 | 0 | 0 | pass |
| 3145220d | `away,expire,plain --duration 1m` | 156429223 | 109,287 | 0 | 0 | 865 | 0 | pass |
| 3145220d | `all --duration 3m` | 106132274 | 138,445 | 8 | 1,322 | 139 | 0 | **fail:** a timeout |
| 3145220d | `away,edges,plain --duration 1m` | 502478874 | 121,064 | 1 | 0 | 0 | 179 | pass |
| dbf8dd61 | `plain` | 721535825 | 25,136 | 3 | 0 | 0 | 0 | pass |
| dbf8dd61 | `edges,edgepower,edgeimage,plain,wipe,restore --duration 2m` | 535849811 | 53,244 | 2 | 0 | 0 | 127 | pass |
| dbf8dd61 | `all --duration 3m` | 169802721 | 63,897 | 51 | 0 | 195 | 115 | **fail:** 52 rounds |
| dbf8dd61 | `all --duration 3m` | 473180362 | 95,672 | 4 | 0 | 680 | 0 | pass |
| dbf8dd61 | `loss,losskill,edgecopy,edgecut,edgemove,cut,wipe,role --duration 1m` | 330178093 | 29,336 | 12 | 231 | 0 | 0 | pass |

## The failures

**392574120 is the product's: an edge showed its own deleted and replaced writes again** (B5, B7, B10, D66). A give-up had taken their receipts.
The comparison that says so installed the view in one step, and dropped those writes from the outbox in a later one. The edge was killed 10 ms after the install.
Its next comparison said nothing of the give-up, so the writes were pending again, and showed within a session until the operator set them aside. Nothing was lost, and the surveys were right.
A story that cuts the power at each operation of that comparison failed at the 79th. It passes at every one with [the fix](bugs/bug-remade5-crash-while-learning-of-a-give-up.md), which has a story of its own.

**843224039 is W10.** A member was rolled back in place and cut off. All 1,816 findings are at that member, during the cut, in calls with no session.

**225986411 is W28.** An edge was restored from a copy whose outbox had a write that had since been made and replaced. A give-up held up that outbox for six seconds, and a watch showed the write beside its replacement.
The judge excuses that only for a write of the same phase that another site replaced, which is narrower than W28. It was left so.

**752706319 missed the bound** (B9, D40), with 24 rounds where 21 were allowed. A member came back expired after two minutes, with 10,399 unsent edits.
It took a state delta of 34 MB, and sent four of 19 MB, two at a time. They compress so well that the judge allowed one round for them. W15 puts the time for reading on top of the bound, but this run cannot show that reading was the whole excess.

**106132274 left one write unanswered for 20 s** (B16). Six members and two edges shared four cores, after `stock`, during a salvage of 3,784 keys whose dictionary was lost.
Writes at five members took over 4 s, and the next survey took 492 rounds. Retries were answered, and no answer was wrong. That looks like overload and not a hang, but no profile was taken, so the cause of the load is not known.

**169802721 missed the bound,** with 52 rounds at the survey after `stock`. The suite shared its cores, and the load of the 32 was over 100. W15 excepts overload, which is the likely cause. No run of `all` at this commit had cores to itself.
The other, 473180362, spent most of its time in one `away`, and so drew few kinds of fault.

## Five more runs, with cores of their own

We wanted to know whether overload explained the three failures on time. So we ran those seeds once more, with the bug's seed and a fresh one, on the code of dbf8dd61. Each had eight cores to itself.
Models that wrote none of the code traced the failures.

| `--faults` | seed | outcome |
| --- | --- | --- |
| `all --duration 3m` | 169802721 | pass, in at most 9 rounds |
| `all --duration 3m` | 106132274 | pass |
| `all --duration 3m` | 752706319 | **fail:** 32 rounds, at another survey than before |
| `loss,losskill,edgecopy,edgecut,edgemove,cut,wipe,role --duration 150s` | 392574120 | **fail:** a false alarm of the judge |
| `all --duration 3m` | 372424898 | **fail:** edits that were lost with two disks |

The two passes fit overload, but do not prove it, since a seed does not fix the timing.

**752706319.** A member was still [entering an edge's outbox](bugs/bug-bound2-outbox-counted-against-the-bound.md) for 31 or 32 of the rounds. Counted from the edge's last answer, that misses the bound. We changed neither W15 nor the judge.

**392574120.** A write's range was given up, and its retry then got the first answer. The judge looked only at the phase's latest give-up, which came after the retry, and so demanded the write again.
It now looks for one before the retry, and passes that record. A reviewer found that our first cure also excused a write whose first attempt was refused, and closed that gap, which the old judge had too unless a give-up followed. W3 now says what a retry gets, and that it holds for an edge's writes too.

**372424898.** Only one peer had a member's latest edits. That peer was wiped, and then the member's own store was destroyed. With a log of 16 KiB, 133 edits had no copy left, which the salvage reported.
One's increment [counted without its batch](salvage.md), and W29 now says so. The judge has no excuse for this pair of faults, so `all` can fail on it again.

An edge's log also called a lost session a failed disk, though its client got the right answer. That is fixed.

## Refused contexts

The aim was that the judge excuse no refused context. **That holds for `plain`, and not for `all`.** It still excuses three kinds, each of which is among [the limits](../docs/guarantees.md#in-everyday-use), answers 428 and changes nothing.

| the context | refusals | runs, of 33 |
| --- | --- | --- |
| was revoked by a salvage | 8,154 | 12 |
| went to an expired member that lacks what it saw | 6,313 | 14 |
| came from a lost part of an edge's disk (W25) | 2,866 | 18 |

Three more refusals were not excused: they are at the member of W10, above. No run without a salvage, an expiry or a replaced disk had any.

The other excuses also limit what a pass shows:

| excused | count |
| --- | --- |
| denials by roles that were given up | 60,464 |
| pending writes that a member had replaced | 5 |
| unknown outcomes at a member that was damaged | 86,817 |
| unknown outcomes at a member whose disk was replaced | 41,862 |
| times that a read lacked a version in a range that was given up | 703,030 |
| writes in doubt that an edge set aside and exported | 4,895 |

## The scenes of earlier bugs

At 624a801b, 65 of the 73 pass as written. D7, P2, P3, P4, P7, P9, P10 and P12 cannot set their scenes, since they look for a key's bytes in a table, or accept a loss as 1.1 did.
All eight pass when they decode the tables' keys, and [give up and salvage](check-of-queries-and-edges.md#the-scenes-of-earlier-bugs). As before, P2 then needs an operator, and P9 accepts listed keys as well as ranges. Nobody else has checked these ports.

## What checked each promise

| promises | check |
| --- | --- |
| the README's five (B1 to B12), and B13 to B19 | These records, by [the judge's rules](../internal/lab/recorder/README.md) |
| reads, writes, documents and feeds: D1 to D5, D8 to D15, D17 to D20, D23 to D29, D61 to D63 | The same |
| members and disks: D31 to D41, D45, D46 | The same |
| queries: D58 to D60 | 111,302 queries, but not their order |
| edges: D64 to D68 | 309,407 reads and 198,209 writes at edges |
| roles, schemas and revocations: D48, D49 | Probes at every site |
| migration: D47 | `depot-lab cutover --members 20 --stragglers 3`, at e831609d. Each of 1,720 increments counted once, and each client's last save stood alone. It makes no other fault |
| parts of D21, D22, D30, D43 and D50 to D55 | The scenes |
| B20, D6, D7, D16, D42, D44, D56, D57, D69, tablets and sign-on | **Not checked here.** They have only their authors' tests and benchmarks |
