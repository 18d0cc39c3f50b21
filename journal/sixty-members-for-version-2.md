# Rehearse release 2.0 on 60 real members

2027-01-08. In force.

**The questions.** One machine has too few cores to answer these, and [the plane](two-hops.md) needs 57 members.

1. With a core each, full stores and real round trips, does the plane beat the rings, and does the worst ten seconds stay under a second when members fail?
2. Is a member current again within 10, 30 and 100 s after 20 s down and cuts of 90 and 300 s? [On one machine](copy-in-turns.md) the lab starved before it could say.
3. Do the cores hold 50,000 edits a second, and documents with an index?

Twenty machines of three cores are the fewest that will do, and are what [version 1 had](hollin-for-version-1.md).

## The runs

These are all six, on the same machines, with 60 ms round trips, 0.1% loss, 300 Mbit/s a machine and `--skew 1`. They took 45 core-hours. No run lost an edit, and each ended with 60 equal replicas.
All but the third are of 79696a51. Traffic went through tunnels on the members' own cores, and hosts stole up to 46% of a core for a minute, so read the figures as ratios.

| run | overlay | records; edits a second; seconds | faults | p50; p99, ms | worst ten seconds | all but six, p99 | save p99 | a member's CPU |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | plane, 3 edges | 40 million; 25,000; 560 | cuts, kills | **4,695; never** | never | never | 10,486 | 45% |
| 2 | rings | 4 million; 25,000; 80 | none | 167; **1,129** | 3,522 | 725 | 619 | 40% |
| 3 | release 1.1 | the same | none | 265; **888** | | | 283 | 43% |
| 4 | plane | 4 million; 12,500; 90 | kills | 125; 218 | 287 | 143 | 37 | 28% |
| 5 | rings | the same | kills | 136; 237 | 314 | 146 | 34 | 28% |
| 6 | plane, 3 edges | 40 million; 12,500; 470 | cuts, kills | 157; **1,883** | 3,889 | 373 | 145 | 32% |

| current again, the worst member, s | 20 s down | a 90 s cut | a 300 s cut | offline edits everywhere |
| --- | --- | --- | --- | --- |
| target | 10 | 30 | 100 | 10 |
| run 1 | 38 | 55 | 193 | 36 |
| run 4 | 6.7 | | | |
| run 6 | 11.7 | 18.9 | 72.8 | 20.5 |

## What they show

- **The plane stays.** It was a little quicker than the rings in one pair, for the same CPU. Among 60 the rings need hardly more hops, so the model expects more among 600. The two were not compared on full cores.
- **Run 1 collapsed, and that began before any fault.** 272,955 edits were given up by the load, and 890 of 51,376 samples count as never shown. Version 1 had p99 431 ms in this shape, on other hosts.
  Each member made 417 edits a second, which is ten times Hollin's mean. On one machine a member took about 49% of its core, its load 16%, and the tunnel 17%.
- **The tail is saves at a few members, and not routes.** In runs 2 and 3 those had cores that were 96% full. Release 1.1 suffered too, and the same member was the worst in both. **But 1.1's tail was the shorter,** and it was not run with 40 million records.
  So a regression on a nearly full core has not been ruled out.
- **A full store brings a tail of its own.** Run 6 had p99 205 to 428 ms until 136 s, and 2.6 to 3.8 s in the next 50. All three members of one machine had saves of over 2 s, which suggests its disk or its host.
  Three members returned at 145 s, and the members' CPU stayed 4 points higher from then on, which suggests that compaction had begun. Neither has been traced.
- The third question is not answered. 50,000 a second cannot fit on 60 members, and no run had documents or an index.

## Wrong guesses

- *Sixty members at the full rate are a fair rehearsal.* Local calls are about half of a member's work there, and a tenth of that at the mean depot among 600.
- *The scheduler's `sched_yield` starves saves on a shared core.* One pair said so, and three more did not. Saves collapse on one machine too, once other programs take about 58% of the core. The lab runs members at nice 10; nice 0 was not tried.

## Before the full run

Trace run 6's saves with a full store on a slow disk, and time 1.1 against this release on a core that is 90% full. [That has been done](pauses.md).
