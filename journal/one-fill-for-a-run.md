# Run the main job, a rising load and a split from one fill

2027-01-10. In force.

**The problem.** [The runs of release 3.0](where-the-time-goes-in-3-0.md) cost 764 core-hours, and about 200 of those were waste. A minute of 200 machines is 13 core-hours.
The probes and the analysis were loose scripts, and the split needed a second fill. Every member built its own index while the machines stood idle. A missed start time made every load refuse to run, and a backlog used up the audit's time.

## What we chose

| | now | what we passed over |
| --- | --- | --- |
| the stages | One plan, one ledger and one audit. The load pauses for 40 s while the members restart with small logs. | One limit on the logs for all: a split would have to last over 12 minutes to outlast logs that hold a cut of 300 s. Stages that wait for the fleet: cuts are made by a timed plan, which needs fixed times. |
| the start | It is a record in the cluster, which any machine may write. A late machine reads it, and its members count as returning. | A time on every command line, which has to be guessed before the slowest fill has ended. |
| the machines' clocks | Each questions four references, and the report uses the one that answered most. | The first machine alone, whose loss ended the run. |
| the times of cuts | The same questions. A machine is excused while it is outside the largest group that can reach each other. | A member's own word, which also excused a crash, a resync or an overload. |
| how far behind | The sum of a member's clock, against the edits that the loads had saved. | The most advanced member, which hides a fleet that is all behind. Watches, which skip changes at a state delta. |
| indexes | The seed declares them with fixed dots, builds them by the product's code, and copies them. | Declaring them at a running member, which gives each machine's store an edit of its own. |

## The audit

It used to wait for 70 quiet seconds, because baselines move the clock for a minute after a load, and began again whenever the clock moved. It read each key by a call of its own.
Now each depot marks in the cluster that it has ended, and audits once it sees all the marks. A watch of every key runs meanwhile, so the audit holds for each clock until that watch reports a change. The report demands one clock that all the replicas have had. Keys are read a hundred at a time.
Waits count from the last news, and a depot with a backlog makes news for the others.

**Wrong guess.** The first version let depots leave when nine in ten were audited and nothing had come for a while, so that a lost machine would cost little. In the first rehearsal the busiest depot was still reading, met a later clock alone, and the report called the run wrong. Now they wait for every depot that has ended.

A run that is stopped keeps each audit that had finished, for the clocks that are older than the quiet time. A replica that had not reached the others' clock then counts as unaudited. We lacked this once, and three slow members cost us the audit of 597.

A lost machine used to excuse every value that was gone. Its schedule follows from the seed, so now it excuses only those of keys that it was due to edit.

## The probes

The probe of pauses was run beside the earlier one in C, on the same two cores for 30 s. It saw 32 pauses and 350 ms, against 30 and 315. The two cores' probes took 7% of a core between them.

## Small results

One fetch from 200 machines has 335 kB for each. A run offers 39 million edits, and the busiest depot makes half a million of them.
But every schedule follows from the seed, so anybody can foretell which write an edit will replace, and in what order the sampled edits come. A machine stores only its differences from that, with a checksum of the forecast.

| the busiest depot, in a played-out run where one save in 50 fails | plain | as differences |
| --- | --- | --- |
| its ledger | 334 kB | 81 kB |
| its sightings, with a quarter of the sample after the main job | 76 kB | 35 kB |

We thought of comparing hashes of the sets of replaced writes instead. Two concurrent edits replace the same write, so the sums would not match.

## Three wrong figures

- The least that was applied "past the knee" was 0.34 of the most, in a rehearsal with no collapse at all: the busiest depot's crews fell behind at the first step, and the fleet applied more at each later one. A step now counts as an overload only if it offers more than was ever applied.
- An edit was blamed on its writer if half of the members took half as long as the last. That is true of any healthy edit, so the causes now compare delays beyond the usual.
- After a surge, members that had everything seemed 0.3 s behind for good. Saves are counted by the second, and a burst within one was taken for the edits of a lost machine. Those are now judged against the end of the second.

## The fill

Each figure is of one run, on four cores of a machine so busy that the fill got about two. There are three members, each with 40 million documents and one index, in 4.2 GiB.

| | seconds |
| --- | --- |
| writing the store | 92 |
| building the index | 180, or 350 before builds kept enough work in hand for several cores |
| two copies | 11 |
| starting the members, and filling an edge | 27 |

The first version gave the index's last flush a second before closing it. On a busy machine that dropped the flush, and each member built its index again. Now the seed opens the index until it opens ready.

**Aged documents do not fit.** `--aged` gives a share of them 15 patches each, without increments, and keeps the dead parts of the patches that are left. Such a document takes 430 bytes and 78 µs to write, against 64 and 6 for a new one.
So ageing them all would take 17 GB a member and 13 minutes of four cores, where three members have 32 GiB between them. A tenth adds 1.5 GB each. The default is none, and so the run still flatters compaction.

The split's logs have 80 MiB, and it lasts 150 s. A half makes 1.9 million edits in that time, which would not fill 96 MiB if an edit took under 54 bytes of log.

`field run --share-tables` saves two copies of the first tables. It is off, since members then share cached pages. `report --wrong` is off, since a run that failed its audit has no figures.
