# Report every run, with its misses: the results before version 1

2027-01-05. Replaced by [the run of 600 members](six-hundred-members.md) and [the benchmarks among stand-ins](stand-ins.md).

In this entry, *starved* means overloaded.

This was the performance page until version 1, and is kept whole. Where it says "now" or "the present code", it means `00cc468`. The benchmarks `rate` and `deep`, and the latency targets of `wide`, were later withdrawn.
[This version's results](../docs/performance.md) are apart.

The figure that matters is **edit-to-everywhere**: from when an edit was due until the last reachable replica shows it.
[lab.md](../docs/testing.md#the-lab) describes the workload and how each figure is taken. Every run checks its answers, and none that reached
its final check lost an edit. **Several targets are missed**, and each is marked below.

All machines were virtual, on shared hosts, with AMD EPYC or Intel Xeon processors; the same work took up to twice as long on some as
on others. "Quiet" is a 32-core machine that ran nothing else, and "shared" is one that also ran tests and other
benchmarks. A figure is from one run unless several are given. Links have 60 ms round trips and 100 Mbit/s.

## `hollin`: everything at once, on real machines

**The target is not shown at its size: 600 machines could not be had.** It was missed on 300, the most that we have had, and met on 200 and on 60. The cause of that miss has since been worked on, but
the newer code has run on only 40. **Nothing after `1e15533` has been timed on real machines,** and compaction now begins sooner. Each machine had one core, 4 GiB and 40 million records, at 25,000 edits a second with 0.1% loss.

### On 40, before and after

The same machines, one run each, the older code first: 660 s with `--members 40 --seed 62 --skew 2.7 --warmup 20s` and `--log-limit 1GiB`. One member was cut off for five minutes, and at 420 s a tenth were killed for 20 s.
Nothing was lost, and the replicas were equal. The older code fails here as it did on the 300. [The journal](one-cpu-budget.md) says what changed.

| | `6de30d3` | `1e15533` |
| --- | --- | --- |
| **everywhere p99:** must 2 s, aim 500 ms | **6,632 ms: missed** | **932 ms:** met; aim missed |
| p50 | 222 ms | 185 ms |
| p99 of each 22 s, until the heal | 261 to 550 | 244 to **1,273** |
| and from then on | 984 to 10,338 | 346 to 3,244 |
| save p99 | 6,390 | 1,020 |
| member CPU before compaction; during it and the catch-up | 44%; 55% | 39%; 49% |
| wire bytes an edit; received twice | 111; 1.3% | 102; 0.7% |
| the state delta took; the long absence, in all | 196 s; 550 s | **269 s; 654 s** |

Catching up is now slower, because it gives way. The newer run's tail is nearly all the saves of one depot, which made 1,535 edits a second: five times the busiest of 600. Its first compaction also came about a minute later, as its flushes are smaller.
**Seven shorter runs on 20 machines were mixed,** and on the slowest of those machines [every version missed](one-cpu-budget.md#twenty-slower-machines), an intermediate one by more than the old.

### On 300

One run of 740 s at `f567190`, with `--members 300 --seed 54 --skew 2.7 --warmup 20s` and `--log-limit 1GiB`. Three members were cut off for five minutes, and four other
threes for 95 to 155 s. At 420 s a tenth of all were killed, and started 20 s later. Nothing was lost, and the replicas were equal.

| | everywhere p99: must 2 s, aim 500 ms | p50 | member CPU, mean |
| --- | --- | --- | --- |
| **the whole run** | **3,646 ms: missed** | 488 ms | 52% |
| each 25 s before compaction began, to 275 s | 407 to 951 | 247 to 304 | 38 to 43% |
| with compaction, to 350 s | 700 to 771 | 332 to 491 | 50 to 58% |
| with catch-ups and the kill as well, to the end | 1,032 to 9,602 | 507 to 1,555 | 57 to 61%, until the load stopped |

The same work took half as much CPU again as on the 200, so compaction left no slack, and [catch-ups then queued](advise-two-cores.md). They were slow, too: 12 members were away or catching up on
average, which is twice the standard's share, and the longest absence lasted 666 s in all. Two members gave up 4,633 edits that had queued, besides the 38,509 that failed at killed ones. Ten of the 16,780 edits that were followed
count as never shown; the one that we looked at had failed. Saves took 420 ms at p99, an edit cost 127 wire bytes, and 2.9% came twice. The clocks were set just before it.

### On 200

The commands are in [lab.md](../internal/lab/README.md#across-machines), with `--members 200 --skew 2.7 --warmup 20s`. That skew gives the busiest depot the 300 or so edits a second that it
would have among 600. Two members were cut off for five minutes, and two other pairs for 90 s, and all went on taking edits. At 420 s a tenth of all were killed, and started 20 s later.
From 3.5 to 5 were away or catching up on average. Compaction runs from about 290 s. These are all the runs, in order, on one set of machines.

| commit | seed, duration | everywhere p99: must 2 s, aim 500 ms | p50 | worst | save p99 | member CPU: mean, most |
| --- | --- | --- | --- | --- | --- | --- |
| `b97af5e` | 51, 580 s | 18,040 ms: **missed** | 270 ms | 19.4 s | 62 ms | 33%, 50% |
| about `1b05594` | 51, 500 s | 7,776 ms: **missed** | 247 | 10.1 s | 70 | 34%, 50% |
| about `43d4e92` | 51, 520 s | 6,241 ms: **missed**; the members were started 10 s after the load | 256 | 10.0 s; 1.6 s once they had caught up | 26 | 32%, 44% |
| `2062887` | | abandoned: half were restarted while the others still held the last run's data | | | | |
| `f501fbd` | 51, 580 s | 561 ms: met; aim missed | 287 | 1.5 s, and one delete that the clocks made look like 130 s | 52 | 34%, 50% |
| **`1f8ca60`** | 52, 580 s | **542 ms**: met; aim missed | 219 | 1.6 s | 45 | 34%, 49% |
| **`1f8ca60`** | 53, 780 s | **577 ms**: met; aim missed | 258 | 1.1 s | 133 | 41%, 51% |

In every run that ended, nothing was lost, the replicas were equal, and none of the 12,000 to 19,000 edits that were followed after the warm-up was missed. 28,000 to 32,000 edits failed in each; in the
one run where we listed them, all at the killed members. At `1f8ca60` an edit cost 116 and 121 wire bytes, 0.9 and 0.7% came twice, the busiest uplink was 1.3 and 1.5 times the mean, and a member was at most 1,097 MiB resident.
The journal has what changed between the rows: [slow machines](shed-relaying.md) and [stalled links](hedge-silent-links.md). The second to fifth rows had logging added.
The first four had `--log-limit 2GiB`, and the rest 1GiB, so that the five-minute absences need a state delta. With seed 52 those landed as the load was ending.
With seed 53 both members caught up under full load, 350 and 370 s after the heal. The first 85 to 125 s went on a fruitless search of other logs.

**What the tail is.** With seed 52, each 20 s without a heal had a p99 of 0.27 to 0.68 s. Of the 170 edits over 500 ms, 111 came in the seconds after a heal. The worst were
all late at one member, for 1.6 s, and we do not know why. With seed 53 the members took more CPU, and once compaction had begun each 27 s had a p99 of 0.47 to 0.91 s. That is the steady state, so a longer run would be somewhat worse than these.

**The clocks** drifted apart, by up to 240 ms when they were first measured, after the row of `f501fbd`. That inflates its figures and those above it. They were set
from one machine before each later run, except for four machines before seed 52.

**Harder than the standard:** the average depot makes three times its real share of edits, and the load generator and a network tunnel share its core. **Kinder:** there is one hop
fewer, and packets were up to 60,000 bytes, so a frame met a loss about a quarter as often as it would at 1,500.

**At 600, by extrapolation.** Every edit takes 4 hops to the last of 200 members, and nine in ten take 5 among 600, which adds about 40 ms. A member's clock and reports are larger, and its clients fewer.
From the 200 we had expected 0.6 to 1.2 s, and the 300 refuted that. An edit [costs a member no more](advise-two-cores.md#was-it-the-code) among 600 than among 200, to within a tenth. But the figure belongs to the slowest machine,
and **we do not know whether the present code would meet it at 600.**

**On 60,** one run of 580 s at `9b468cb` (seed 55, otherwise as above) had a p99 of **454 ms**, a p50 of 201 and a worst of 2.9 s. Members used 45% of a core. One was cut off for five minutes and six were killed, and
nothing was lost. The clocks, 12 minutes old, were not set. That meets the aim, at a tenth of the size.

**Earlier runs.** On 60 machines, where every depot made 417 edits a second, five four-minute runs up to `316ed61` gave 0.83 to 2.8 s. One run on 240 at `4d02cfa`,
with Pebble, gave 31.5 s. [The journal](real-machines.md) has both.

## `rate`: 16 one-core members, 2 million records

`depot-lab bench rate --seed 1`, quiet. These are all nine runs since a member [touches its memory at the start](warm-memory.md): three sets, each alternated with older code on a machine of its own.
The three newer commits differ in nothing that this load should notice. "Host's wait" is the seconds for which the host kept the cores waiting during a run; in the last set it includes a `storm-zipf`.

| at 25,000 edits a second | must | aim | **`2d76a71`** | `911cc73` | **`39392f1`** | `first-working` | **`3777c45`** | `6a2452c` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| edits that failed | none | | none | none | none | 352,777; 324,851; 291,787 | none | none |
| everywhere p99, ms | 400 | 200 | 246; 165; 159 | 889; 259; 261 | **3,121; 1,267; 1,430** | unbounded | 149; 161; **841** | 331; 156; 320 |
| everywhere p50, ms | | | 104; 98; 97 | 113; 102; 103 | 123; 111; 109 | over 10,000 | 98; 100; 109 | 113; 99; 106 |
| save p99 over a bare sync's, ms | 10 | | **164; 40; 34** | 763; 144; 138 | **2,989; 1,150; 1,299** | over 10,000 | **24; 35; 746** | 202; 28; 183 |
| wire bytes an edit, at most | 130 | 100 | 96.8 | 97.0 | 97.2 | 95.0 | 97.1 | 97.3 |
| received twice, at most | 2% | | 0.00% | 0.00% | 0.00% | 0 | 0.00% | 0.01% |
| the largest member, MiB | | | 710 | 553 | 711 | 1,047 | 710 | 553 |
| cores busy | | | 16.3; 15.4; 15.0 | 16.5; 15.8; 15.7 | 20.5; 18.1; 17.6 | 17.8; 17.5; 17.6 | 14.9; 15.2; 16.5 | 16.5; 15.0; 15.7 |
| host's wait | | | 6; 2; 1 | 4; 6; 4 | 197; 82; 44 | 37; 102; 17 | 8; 4; 16 | 4; 5; 74 |

**Everywhere p99 is met in five runs of nine, and missed in four:** the four with the longest waits for the host. Four of the five meet the aim. **Save p99 is missed in all nine.** The rest is met, with the aim for bytes.
[The busiest member](cheaper-requests.md) makes 8,042 edits a second of its own, at 95 to 99% of its core, where the mean member uses 50 to 57%, so any delay there becomes a queue.
The first set shows a gain from touching memory. **The third does not:** its ranges overlap, and its worst run is the newer code's. Since `911cc73` the lab also keeps members off the core that takes the disk's interrupts, which `6a2452c`'s did not.
`1e15533` had given 159 to 1,538 ms, and missed in four runs of six.

**`storm-zipf` is missed in all three runs.** Hot records have many siblings, which makes an edit dearer, and the busiest member's queue grows. No edit failed.

| `depot-lab bench storm-zipf --seed 1` | must | `3777c45` | `6a2452c`, alternated |
| --- | --- | --- | --- |
| other keys' p99, over normal | 2 | **14.1; 5.66; 4.72** | 10.5; 5.76; 4.31 |
| normal p99, ms | | 156; 317; 638 | 157; 261; 1,160 |
| the whole run's p99, ms | | 2,024; 1,758; 2,853 | 1,634; 1,446; 4,960 |
| cores busy | | 16.3; 16.1; 17.0 | 15.9; 16.2; 18.0 |

**Other loads were last run at `f567190`,** as was the chart. **The aim of 50,000 a second was missed:** in one run, with 23 cores busy, about 7% of edits failed, and p99 was unbounded.
The lighter loads had `--warmup 3s --duration 8s`, which is too short for a flush at some members. Times are in ms.

| | everywhere p99 | save p99 over a bare sync's | wire bytes an edit | cores busy |
| --- | --- | --- | --- | --- |
| `--rate 5000` | 95; 94; 94 | 2.9; 3.2; 2.7 | 126 to 127 | 5 to 6 |
| `first-working` at 5,000, on another day | 894; 175; 179 | 790; 91; 89 | 108 to 111 | 9 to 11 |
| `--rate 12000` | 99; 99; 98 | 5.9; 6.1; 5.1 | 108 | 9 to 10 |
| `--rate 20000` | 150; 146; 145 | 26; 21; 19 | 101 to 102 | 13 to 14 |

![Latency against load](latency-against-load.svg)

## `wide`, `storm` and `split`: 600 members on one machine

Quiet, at `1e15533` unless a row says otherwise, with seeds 1, 2 and 3. The members share one disk and 32 cores, of which each needs about 3% of one. The journal has [the CPU](stretched-linger.md),
[the disk](fewer-syncs.md), [what members did in step](stagger-background-work.md), [starved members](stretch-among-starved-members.md) and [where an edit waits](no-more-tuning-of-wide.md).

| `depot-lab bench` | must | runs | cores busy | host's wait | |
| --- | --- | --- | --- | --- | --- |
| `wide`: p99 | 1 s | 627; 723; 641 ms, with p50s of 513 to 519 | 21 to 22 | 24, with the restarts; 1; 5 | met; **aim of 400 missed** |
| the same at `39392f1` | 1 s | 690; 620; 647 ms, where `6a2452c`, alternated, gave 658; 629; 611 | 21 to 22 | 90; 2; 0 | met |
| and on a very busy host | 1 s | **3,486; 10,805; 1,787 ms** | 24 to 26 | 438; 450; 197 | **missed** |
| resident | 80 MiB | 72.7; 71.5; 71.6, and 67.9 to 74.5 in those six | | | met |
| busiest uplink | 2 × mean | 1.26; 1.26; 1.25 | | | met |
| idle traffic | 5 kB/s | 0.50, in one run | | | met, and the aim |
| after `--restarts 10000` | no more | 0.52, in that run | | | under 5 and the aim, but **0.02 more** |
| `wide --members 1000 --rate 500`: p99 | 1 s | **1,058 ms**, with a p50 of 623, in one run | 24 | 1 | **missed** |
| resident; busiest uplink | 80 MiB; 2 × | 66.7; 1.18 | | | met |
| the same at `0d6afff`, on a machine that had run it before | 1 s | 689; 717; 659 ms, with p50s of 555 to 576 | 23 to 24 | 1; 5; 1 | met |
| resident; busiest uplink | 80 MiB; 2 × | 72.7 to 74.2; 1.17 to 1.21 | | | met |
| the same at `39392f1`, on that very busy host | 1 s | **12,057; 7,741; 9,178 ms**, and at most 68.8 MiB | 27 to 28 | 363; 450; 367 | **missed** |
| the same at `3777c45`, a machine's first run | 1 s | **1,441 ms**, with a p50 of 708; 65.0 MiB | 25 | 30, with a `split-kill` | **missed** |
| `storm`: siblings level off | | by thirds 27, 29, 30; 26, 27, 28; 26, 28, 26 | 21 to 22 | 1; 3; 1 | met |
| resolved size | as one author's | equal after 62 to 63 s, with a context of 39 or 40 bytes | | | met |
| other keys' p99 | 2 × normal | 1.23; 1.03; 1.03, where normal was 643; 655; 631 ms | | | met |
| `split`: identical | 20 rounds | 14.0; 13.9; 12.4 beyond transfer, all by state delta | 20 to 21 | 30; 17; 1 | met |
| `split-kill`: survivors' worst p99 | 3 s | 753; 697; 791 ms, where normal was 629; 632; 623 | 18 to 19 | 2; 2; 1 | met, and the aim |
| normal again | 10 rounds | 0 in each | | | met |

At `3777c45`, one run each: `storm` gave 1.90 times normal, with siblings of 26, 30 and 33 by thirds, which is **close to a miss and not plainly level**; `split` 11.9 rounds; and `split-kill` 791 ms, and normal at once.

**On a busy host these rows miss.** At about `a5a3a55`, with waits of 29 to 235 s, 1,000 members gave 1,420 to 13,790 ms, `storm` 1.97 times normal,
and `wide` once 83.2 MiB and once, in a variant, 1,810 ms. At `1f8ca60` a wait of 327 s made `storm` collapse, with 7,672 failed edits. On calmer hosts, `wide` gave 822 to 907 ms at `9b468cb`, and 1,000 members 1,094 to 1,619 at `f567190`.

- Edits failed only in `split-kill`, 1,193 to 1,508, about the killed members' share. In `split`, which has no target for it, p99 within a half was 5,667, 5,243 and 4,775 ms over a run that includes the cut.
- **With 1,000 members the target is met only on a calm host, and not reliably.** The better row is no gain in the code. The disk sometimes stalls. A new machine's first run was also slower, as its memory was touched for the first time. That now happens [before the load](warm-memory.md), but two such runs on busy hosts still gave **1,380 and 2,186 ms**, against 4,528 before.
  With logging added to `6a2452c`, a first run gave 896 ms, one with a stall 949, a short one 796, and one with a wait of 145 s **3,639**.
  The last member has an edit after about 150 ms on five links and 380 waiting for ticks, and its watch adds 40 to 65. [Shorter waits](keep-long-waits.md) made the tail worse.
- The 10,000 restarts take three or four minutes, and traffic is counted from 20 to 40 s after them. It was 17.6 kB/s at `1f8ca60`, 10.7 at `9b468cb` and 9.5 at `6de30d3`, [because of the reports](reports-as-differences.md).
  The 0.02 that is left is [probably the last of those](no-more-tuning-of-wide.md#idle-traffic-after-restarts): at 100 members, where they end sooner, there is no difference. A new link still exchanges whole clocks, about 100 kB each way after that many.

![Cost against members](cost-against-members.svg)

That is one run at each size of `wide --rate 500 --away 0 --idle 0 --warmup 6s --duration 12s`, quiet but on a very busy host, at `1f8ca60`.
From 6 members to 1,000, p99 was 49, 173, 656, 1,799 and 3,727 ms, with 1, 13, 19, 25 and 28 cores busy.
A member's CPU falls as members are added because its own share of the clients does, and because a starved member lingers longer.
A record's stored metadata was 29 bytes with 6 members and with 600, at `52806cf`.

## `deep`: one depot at full size, for 30 minutes

`depot-lab bench deep --seed 1`, the standard size, on a shared machine. One run each. Those on [our own tree](own-tree.md) made all 25,000 edits a second.
Pebble's had `--log-limit 1GiB` and a starved machine, and made only 14,206. Nobody was away, so trimming ran throughout.

| | must | aim | **`d138683`** | | `6a2452c` | `1e15533` | `1f8ca60` | Pebble, `d8bc88c` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cores given | | | 12 | | 12 | 10 | 10 | 10 |
| cores busy in the machine | | | 12 | | 14 | 26 | 16 to 19 | |
| CPU an edit | 20 µs | 10 | 13.1 | met; **aim missed** | 11.8 | 14.8 | 14.5 | 41 |
| no growing backlog: everywhere p99, first and last quarter | | | 51, 100 ms | met | 55, 119 | 65, **5,315** | 90, 130 | not shown |
| resident | 2 GiB | | 1,055 MiB | met | 1,021 | 1,019 | 1,036 | 1,459 |
| read p99 | 20 ms | | 4.5 | met | 3.8 | 12.6 | 8.9 | 561 |
| records on disk, over their compressed size | 2.5 | | 1.98 | met | 2.11 | 2.13 | 2.16 | 2.51 |
| ready after SIGKILL | 30 s | | 4.7 | met | 1.7 | 2.1 | 1.5 | 1.6 |
| bytes written an edit | | 400 | 328 | aim met | 325 | 322 | 405 | 928 |

At `d138683` the median was 39 to 45 ms in every minute, and the last had a p99 of 58. The two worst minutes, 571 and 460 ms, were pauses of the lab's own. Builds and tests at times shared the cores of the run at `6a2452c`.

**The two newer runs had more cores and a calmer machine, so they do not show that the code ended the queue at `1e15533`,** where the writers' saves waited up to 5.6 s in the 25th to 27th minutes.
The load and the two writers need 8 to 9.5 cores, and had 9. In that minute each writer also compacted half its store without a rest. That burst is gone, but compaction begins sooner, and
**small runs with little memory were worse for it.** [The journal](compaction-looks-ahead.md) has both. Two earlier runs, at `8dbccbf` and `f4f0700`, had shorter queues, and took 14.5 and 15.6 µs an edit.

At `1f8ca60` an edit cost 9.1 µs until [compaction](even-compaction.md) began, and between 14.2 and 17.1 in every minute from the seventh. The store's size leaves out a compaction's unfinished tables.
It was all in the page cache, as it would not be with 4 GiB.

## `outage`: one member cut off

`depot-lab bench outage --seed 1 --warmup 25s`, on disk, on a shared machine. One run each. The cut member has one core. The load and the two writers share 9 more in the short runs, and 15 in the long ones.

| | must | 10 s, 1 million records | 10 s | 10 minutes | every record |
| --- | --- | --- | --- | --- | --- |
| commit | | `f567190` | `f567190` | `1e15533` | `39392f1` |
| flags | | `--records 1000000` | | `--cut 10m --after 270s --sample 100` | `--every-record --log-limit 1GiB --duration 60s --after 11m --sample 100` |
| cores busy in the machine | | 25 | 28 | 24 | 24 |
| edits a second | 25,000 | all | all | all | all |
| bytes over the compressed size missed | 1.3 | 1.19 | 1.18 | 1.14 | 1.17 |
| bytes an edit | the same at both sizes | 93 | 93 | 89 | |
| caught up in | aim 600 s for the last | 5.8 s | 7.6 s | 244 s | **672 s: aim missed** |
| records read | | 0 | 0 | 0 | 42.8 million |
| own edits start leaving | 3 rounds | 0.57 | 0.68 | 0.69 | 1.26 |
| the others' p99 when normal | | 54 ms | 84 ms | 56 ms | 58 ms |
| times that, during the cut and the catch-up | 2 | 1.05, 1.11 | 0.92, 0.93 | 0.98, 1.29 | 0.85, 1.06 |
| another member's store, at the cut and the heal | flat | 295, 355 MiB | 3,696, 3,755 | 3,554, 5,363 | 3,689, 6,475 |
| and its log | flat | 84, 61 MiB | 82, 67 | 87, **2,493** | 89, 990 |

**The two long outages meet their musts, but they were given more cores than the runs that missed,** so that is no measure of the code. On nine, which the load and the writers nearly fill, four ten-minute runs of older code all missed, with 9.4 to 77.6 times normal in the catch-up:
[the cores ran out](repair-gives-way.md#what-ran-out-in-the-ten-minute-cut).

**Bystanders with a busy core of their own meet it,** in a smaller run: 0.99 and 1.38 times a normal of 82 ms at `f567190`, with members about 80% busy. That is `--one-core-each --members 5 --skew 1 --rate 24000
--records 8000000 --warmup 10s --duration 40s --cut 50s --after 70s --sample 100`. At `3155612`, before repair gave way, a run with 14 members had missed with 27 times.

**Every record.** The cut lasted 36 minutes and 54 million edits. The others' p99 was 46 to 53 ms in each 98 s of it, with no trace of [the 25th minute](compaction-looks-ahead.md), and 55 to 78 in the catch-up. The slowest edit took 242 ms.
At `2e25fa1`, on nine cores for most of the run, the writers fell behind from the 24th minute, 193,891 edits were given up, and p99 was **167 and 85 times normal**. That caught up in 600.5 s, so catching up is now 12% slower.

**Disks.** A store grows as it does in `deep` with nobody away, to about 6,200 MiB, and further by tombstones and the ancestors of what is not stable.
The log is **flat only at `--log-limit`**, 8 GiB by default: until then it keeps what the absent member lacks. The chart is the run at `2e25fa1`, by `du`.

![Disk through an outage](disk-through-an-outage.svg)

## What one depot needs

At 25,000 edits a second and 40 million records. CPU, memory and disk are from `deep` at `1f8ca60` and the long outage at `2e25fa1`. The link's figures were written
down in `1340576`, and their mean matches the run on 240 at `4d02cfa`; the 62 is the default `--repair-rate`.

| | measured | provide |
| --- | --- | --- |
| CPU | in `deep`, 23% of a core, 40% with compaction and 43% in the worst minute; relaying to more neighbours comes on top, and about 26% while a peer catches up | two cores; one leaves too little slack on a busy host |
| memory | 1.0 GiB resident with `--memory 1GiB` | 4 GiB, the rest for the page cache |
| disk | 3.5 GiB of records, 6.2 under load; the log; 12.2 in all at the end of a long outage, and 3.1 pinned at the sender | 32 GiB with the default log |
| disk wear | about 430 bytes an edit once settled, which is 0.9 TB a day; `1e15533` wrote a fifth less over the run | a drive rated for that: 340 TB a year |
| link | 22.5 Mbit/s each way on average, and 41 up at the busiest; up to 62 more while a peer catches up | 100 Mbit/s |
