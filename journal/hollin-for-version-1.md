# Time version 1 on 300 real members, since 600 could not be had

2027-01-05. In force.

**The problem.** The new protocol, tuning and encoding had been timed only on one machine and in [a model](tuning-by-simulation.md). The standard run is 600 members, as for [`00cc468`](six-hundred-members.md).
A request for 200 machines of three cores was refused, with the advice to ask later for fewer. So the largest runs have 100 machines and 300 members, and **the targets for 600 are not shown.**

All runs had three members to a machine, one core each, 60 ms round trips, 0.1% loss, 300 Mbit/s for each machine and `--log-limit 1GiB`. A tenth of the members were killed for 20 s. These are all the runs, and none lost an edit.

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

## What stands in the way

- **The tail is the saves on slow machines.** At 25,000 the worst member's saves had a p99 of 485 ms, where the median member's had about 65. Hosts stole up to 38% of a core for a minute. The p99 of each 24 s was 312 to 582 ms before the long cut ended,
  and 602 to 788 in four of the last five. We did not find why it rose then. The model had predicted 300 ms for 600 members, and so is too kind to slow disks and cores.
- **A catch-up is quick at the median, and the target is for the worst.** The three members of the 300 s cut were level after 99, 118 and 323 s. The slowest began by replay. After 65 s, just after a tenth of the members were killed,
  it asked for a state delta instead, and that one sender took 219 s for 859 MB. Another's had taken 78 s for 722 MB. We [later found](catching-up.md#what-real-members-showed) that a log of 1 GiB did not hold the gap.
  A state delta has one sender, and gets only what that core can spare. Dividing it among several, as [a replay is](catching-up.md), has not been tried.
- **The slowest return from a 90 s cut,** 81 s, was on the machine whose final check was also the slowest.

- **Twice the load does not fit on these cores.** Before any fault the p99 of each 6 s was 1 to 3.7 s. Once the 30 killed members returned it passed 20 s, and it had not recovered when the load ended.
  Each core also ran its depot's load generator and a network tunnel, and each depot made twice its real share, so 600 members may do better. That is not measured.

## Wrong guesses

- We expected encoding once to free two fifths of the core. On these machines it freed a fourteenth, because [much of the cost is elsewhere](encode-once.md).
- Filling a replica took three times as long as before, and its final digest about twice as long, since every value is now encoded or decoded on its own. The lab now fills one member of a machine, and copies it.
