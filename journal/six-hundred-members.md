# Let the lab run 600 real members, and report back-to-current

2027-01-05. In force.

**The problem.** `hollin` had never been run at its full size. Once it had been, by shell scripts, nobody else could repeat it, and its worst result was in no figure of the report.

## The run of `00cc468`

**One run.** 600 members ran on 200 virtual machines of three EPYC cores, with one member and its load to a core. Each had 40 million records and `--log-limit 1GiB`. The load was 25,000 edits a second
for 700 s after 20, with seed 71. Links had 60 ms round trips, 0.1% loss and 300 Mbit/s for each machine. Twelve members were cut off at a time, and 60 were killed for 20 s.
From asking for the machines to having the results took 26 minutes.

| | |
| --- | --- |
| edit-to-everywhere, of 16,595 edits followed, none missed | p50 259 ms, **p99 412 ms**, worst 864. Each 24 s had a p99 of 336 to 607 |
| verdict | nothing lost, and 600 equal replicas of 40,162,811 keys. 37,326 edits failed, which is about the killed members' share |
| save p50 and p99; read p99 | 3.7 and 40 ms; 24 ms |
| a member's CPU | 32% before compaction, 40% with it, and up to 77% for 24 s. The hosts stole up to 48% of some cores |
| wire; received twice | 113 bytes an edit; 0.85% |
| uplink; resident | 23 Mbit/s, and 1.41 times that at the busiest; 1,085 MiB |
| level again after 20 s down; a 92 s cut; a 302 s cut | 18 to 34 s; 49 to 63 s; **172 to 314 s** |
| offline edits everywhere, after the heal | 0.7 to 2.1 s at the median, and 21 s at worst |

Profiles of eight members near the end gave flushes 22%, compaction 20%, receiving and applying 19%, sending 17%, the log 11% and local clients 5%.
State deltas of 720 to 755 MB took 114 to 188 s, which is 32 to 51 Mbit/s. The run is kinder than 600 machines, since three members pool a link and a page cache, and stay in touch when their machine is cut off.

So the first target was met, and crews would not notice 412 ms. They would notice a depot that stays behind for five minutes when its link needs 90 s. Edit-to-everywhere leaves that member out,
so every report now gives [back-to-current](../docs/testing.md#what-is-measured-and-how) beside it.

## What the lab took over

`depot-lab field` does what the scripts did, with one command for each step on each machine. It has no way to reach a machine, so it works with any tool that can copy a folder and run a command.
The load knows a member only by its API, and the records are written by a program of the member's own version, so one lab can measure an old version and a new one alike.

**Clocks are corrected for, and not set.** The scripts set each clock once, which needs root, and after 16 minutes they were up to 37 ms apart again. That is a tenth of the figure being measured. Each machine now follows its offset
from the first all through the run. In a rehearsal one clock was put 0.4 s wrong on purpose. The lab found 406 ms, and its estimate moved by at most 0.4 ms from one look to the next in one run, and 1.7 in the other.

## What the rehearsal found

It had 12 members on 4 machines, with 3,000 edits a second: one run of the code of that hour, and one of `174ae7b`. Both lost nothing. The report was wrong in two ways, which are mended.

- An edit made just before a cut had reached the other two members of its machine, so it counted as having left, and then as taking 30.6 s. Only a member that stays reachable now counts for that. The worst edit became 582 ms.
- Edits that fell due at a dead member waited in the load, were made after its return, and counted as its offline edits. That gave 6.7 s where the real ones took 1.5.
