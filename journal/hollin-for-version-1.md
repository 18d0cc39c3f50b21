# Time version 1 on 60, 300 and 600 real members

2027-01-05. In force, as a record of that release.

**The problem.** The new protocol, tuning and encoding had been timed only on one machine and in [a model](tuning-by-simulation.md). The standard run is 600 members, as for [`00cc468`](six-hundred-members.md).
A request for 200 machines of three cores was refused, with the advice to ask later for fewer. So the first runs had at most 100 machines and 300 members. [600 members](#600-members) were run later, on 150 machines of four cores, and **p99 is missed at both loads.**

The first runs had three members to a machine, one core each, 60 ms round trips, 0.1% loss, 300 Mbit/s for each machine and `--log-limit 1GiB`. A tenth of the members were killed for 20 s. None lost an edit.

## Old against new, on the same 20 machines

Sixty members with 40 million records, 25,000 edits a second, seed 71 and `--skew 1`, so that each depot made 417 a second. That is more than Hollin's busiest. One run each.

| | `00cc468`, 700 s | `db24e41`, 700 s | `1b6eb7f`, 160 s and no cuts |
| --- | --- | --- | --- |
| edit-to-everywhere p50; p99; worst, ms | 171; 694; 2,588 | 157; 431; 888 | 164; 339; 547 |
| level after 20 s down, worst of 6 | 34.0 s | 12.9 s | 13.9 s |
| after a 90 s cut, worst of 3 | 81.9 s | 23.9 s | |
| after a 300 s cut, worst of 3 | 314 s | 131 s | |
| offline edits everywhere | 50.0 s | 17.1 s | |
| a member's CPU | 46.1% | 42.7% | 43.4% |
| save p99; read p99, ms | 94; 49 | 81; 38 | 67; 29 |
| wire bytes an edit; received twice | 105; 3.8% | 79; 3.4% | 77; 0.14% |

The gain in p99 is in the minutes of a catch-up. Before any fault the new code was no better: its p99 of each 24 s was 217 to 445 ms, against 213 to 481.

## 300 members

Each depot has twice its real share of the edits, and `--skew 4` leaves the busiest at about Hollin's. The machines were slower than the 20: a fill took 74 to 143 s, against 73 to 104.

| | must | `ba7c135`: 25,000 a second, 40 million records, 700 s, seed 71 | `a1aba96`: 50,000 a second, 10 million records, 160 s, no cuts, seed 72 |
| --- | --- | --- | --- |
| edit-to-everywhere p99 | 412 ms; 500 at 50,000 | **557 ms: missed** | **14,703 ms: missed** |
| p50; worst | | 222; 1,538 ms | 1,133 ms; 7 of 7,335 count as never shown |
| level after 20 s down: median; worst | 15 s | 18.8; **32.7 s: missed** | 62.5; 88.0 s, and 17 of the 30 only after the load |
| after a 90 s cut | 40 s | 50.4; **80.8 s: missed** | |
| after a 300 s cut | 130 s | 118; **323 s: missed** | |
| offline edits everywhere | 10 s | 7.6 s | |
| save p99; read p99 | | 75; 39 ms | 2,966; 2,785 ms |
| a member's CPU | | 43% | 58%, and its core was 8 to 16% idle |
| wire bytes an edit; received twice | 130 | 78; 0.66% | 79; 3.2% |
| edits that failed | | 53,603 | 109,840 |

The failed edits are somewhat more than the killed members' share. We did not list them.

## What stood in the way at 300

Two of these guesses were wrong. The saves were slow on [cores that were nearly full](a-full-core.md), and sped up with no change to the disks. And the member that took 323 s [never had a useful replay](catching-up.md), since no log of 1 GiB held its gap.

- **The tail is the saves on slow machines.** At 25,000 the worst member's saves had a p99 of 485 ms, where the median member's had about 65. Hosts stole up to 38% of a core for a minute. The p99 of each 24 s was 312 to 582 ms before the long cut ended,
  and 602 to 788 in four of the last five. We did not find why it rose then. The model had predicted 300 ms for 600 members, and so is too kind to slow disks and cores.
- **A catch-up is quick at the median, and the target is for the worst.** The three members of the 300 s cut were level after 99, 118 and 323 s. The slowest began by replay. After 65 s, just after a tenth of the members were killed,
  it asked for a state delta instead, and that one sender took 219 s for 859 MB. Another's had taken 78 s for 722 MB. We [later found](catching-up.md#what-real-members-showed) that a log of 1 GiB did not hold the gap.
  A state delta has one sender, and gets only what that core can spare. Dividing it among several, as [a replay is](catching-up.md), has not been tried.
- **The slowest return from a 90 s cut,** 81 s, was on the machine whose final check was also the slowest.

- **Twice the load does not fit on these cores.** Before any fault the p99 of each 6 s was 1 to 3.7 s. Once the 30 killed members returned it passed 20 s, and it had not recovered when the load ended.
  Each core also ran its depot's load generator and a network tunnel, and each depot made twice its real share, so 600 members may do better. That is not measured.

## The runs between

Each depot had the same share of the edits, which is five or more times the real median's, and 16 neighbours. The members were trial builds that logged their stalls, and some changed [variant](a-full-core.md) during the run. So these show causes, and are not results.

| code | members; records; edits a second; seconds | p50; p99, ms | |
| --- | --- | --- | --- |
| `7539535` | 60; 5 million; 25,000; 100 | 289; 911 | cores 88% full; level after 20 s down in 33 s at worst |
| `7539535` | 120; 10 million; 25,000; 200 | 229; 525 | |
| the same, with variants | 120; 5 million; 25,000; 240 | 241; 751 | |
| `b71cef0`, with variants | 120; 5 million; 25,000; 150 | 184; 397 | |
| the same | 120; 5 million; 50,000; 165 | 55 s; never | A collapse. A member that lagged spent 12% of its core looking up [marks](check-dependencies-by-link.md), and so lagged more. `3cf3ab4` cured that |
| `bde2856` | 120; 40 million; 25,000; 480, with cuts | 191; 1,597 | Three returning depots had 187,000 offline edits, which took 19 s and swamped two slow members. Level in 27; 33; 148 s. **Three machines were lost, so this run's records were only partly checked** |
| `f9489c7`, with variants | 120; 40 million; 25,000; 640 | 175; 333 | level after 20 s down in 25 s at worst |
| `a7a6426`, and more idle | 120; 10 million; 40,000; 170 | 237; 593 | no collapse; 31 s |

## 600 members

There were 150 machines, with four members and 400 Mbit/s each, 40 million records, and the standard skew. Two things differ from [the run of `00cc468`](six-hundred-members.md), besides the hosts.
One member of each machine was on a second, slower disk, since four do not fit on the first. And `--log-limit` was 1,344 MiB, not 1 GiB, which holds only 274 s of edits and so forces a state delta after a cut of 300. The default is 8 GiB.
These are the only two runs at this size. In both, nothing was lost and all 600 replicas were equal.

| | must | `00cc468` | `f523c82`: 25,000 a second, 700 s, seed 79 | `943b254`: 50,000 a second, 340 s, seed 80 |
| --- | --- | --- | --- | --- |
| edit-to-everywhere p99 | 412 ms; 500 at 50,000 | 412 | **513 ms: missed** | **1,341 ms: missed** |
| p50; worst | | 259 | 226; 1,208 ms | 401 ms; 26 of 16,370 count as never shown |
| level after 20 s down: median; worst | 15 s | 34 at worst | 12.0; **22.9 s: missed** | 22.3; 50.9 s |
| after a 90 s cut | 40 s | 63 | 23.8; 35.6 s | 49.3; 75.8 s |
| after a 300 s cut | 130 s | 314 | 97.5; 120.5 s | not cut |
| offline edits everywhere | 10 s | 21 | 7.3 s | 7.8 s |
| save p99; read p99, ms | | 40; 24 | 54; 30 | 279; 171 |
| a member's CPU | | | 36% | 46% |
| wire bytes an edit; received twice | 130 | | 79; 0.86% | 78; 0.47% |
| the most that a host stole of a core, over the run | | | 25% | 18% |
| edits that failed | | | 33,694 | 93,902 |

Sixteen members were cut off at a time for much of the first run, and eight for 90 s of the second. The killed members' own share of the load is about 50,000 edits at the first rate and 100,000 at the second, though their crews retry for ten seconds.

**The median is better than `00cc468`'s, and the tail is worse.** Of the 399 edits that took over 412 ms, 365 were late at only a few members. To the last replica but one, p99 was 370 ms, and to the median replica 176. We read six of the worst spells:

- Two were a returning depot's offline edits, which with their duplicates doubled a slow member's intake for some seconds. In the 79 s after a cut, a return or a kill, p99 was 907 ms. In the other 621 s it was 449.
- Three were hosts that stole 10 to 30% of a core. Two of those members went on relaying with under 10% idle. Our guess is that compaction's share counted as spare, though it was behind and would not have given way.
- One was the busiest depot, on a core that was 90 to 100% full.

We cannot say how much of the 100 ms against `00cc468` is the hosts, since the old code was not run on these.

**At 50,000 the cluster no longer collapses, but its busiest depots do not fit.** One made 580 edits a second. From about 200 s on, its crews queued for up to ten seconds, and some gave up. But even in the first two minutes the p99 of each 12 s was 546 to 1,092 ms.

Three designs have now missed these targets: [more neighbours and encoding once](tuning-by-simulation.md), [fewer wake-ups](fewer-wakeups.md), and [a fairer share of a full core](a-full-core.md). What stands in the way is about 1 ms of a core for each of a depot's own edits,
of which the load generator takes two fifths, and that the last of 600 replicas is always on a bad host. Next we would stop counting late compaction as spare, and send a group's offline edits only once.

## Wrong guesses

- We expected encoding once to free two fifths of the core. On these machines it freed a fourteenth, because [much of the cost is elsewhere](encode-once.md).
- Filling a replica took three times as long as before, and its final digest about twice as long, since every value is now encoded or decoded on its own. The lab now fills one member of a machine, and copies it.
