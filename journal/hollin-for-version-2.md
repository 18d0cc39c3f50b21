# Time release 2.0 on 600 real members

2027-01-08. In force, but [a later run](where-the-time-goes-in-3-0.md) showed that full cores make the tail, and not the hosts.

**The question.** Do 600 members, each with a core of its own, meet the table: p99 300 ms, 1 s in the worst ten seconds, and 500 ms at 50,000 edits a second? One machine has 32 cores, and the fleet model has no disks.

**The questions for a rehearsal.** [The last one](sixty-members-for-version-2.md) left three, which need the plane's 57 members with full stores.

1. Did it collapse because the network's tunnels ran on the members' cores? Twenty machines of four cores, with three members each, leave a core for those.
2. Were its saves of 2 s the disk's, the host's or the member's? Each machine now logs its pressure and its disk every second.
3. Do 40 million documents and an index fit the machines, and what do they cost?

## The rehearsals

All three had 60 members on the same 20 machines, 25,000 edits a second, `--skew 1`, documents, an index and three edges. Each load shared its member's core, and made ten times Hollin's mean of edits. They took 63 core-hours.

| code | records; seconds | p50; p99, ms | all but six, p99 | save p99 | verdict |
| --- | --- | --- | --- | --- | --- |
| f43152b8, with a cut and kills | 40 million, the index still building; 400 | 5,335; never | never | 10,486 | **not checked:** nearly every digest outlasted its 15 minutes |
| with [the cures of pauses](pauses.md), and kills | 8 million; 160 | 4,164; 12,662 | 1,585 | 158 | nothing lost |
| also decoding in runs, and upkeep that gives way; no faults | 4 million; 90 | 23,163; 29,416 | 1,155 | 181 | nothing lost |

1. A core for the tunnels did not end the collapse. The scheduler's cure did, for saves.
2. The earlier saves of 2 s were [the host's](pauses.md).
3. Documents and an index fit, in 5.4 GiB. The index's upkeep took 22% of one member's core, in turns with the links, so we gave it turns only while no link waits.
   The third run does not show a gain: its store was smaller, and one member whose core was full of its own calls was 29 s behind.

The slow digest is why `load --slice` exists. Each member then digests a part of the keys, and all must have equal clocks. Every depot still audits all its own writes.

## The two full runs

Both are of 54d47526, on the same 200 machines of four cores, with 60 ms round trips, 0.1% loss, 300 Mbit/s a machine, `--log-limit 1344MiB`, 40 million records and 12 edges.
**The loads ran on the fourth core,** where version 1's shared their members'. **That commit is not the release:** it lacks later bug fixes, and has [speed work that was then held back](decode-in-runs.md).

| | must | seed 101: 25,000 a second, documents, an index, 580 s, cuts and kills | seed 102: 50,000 a second, values, no index, 160 s, kills |
| --- | --- | --- | --- |
| p99, ms | 300; 500 at 50,000 | **6,761** | **2,424** |
| p50; worst | | 264; 12,387 | 530; 3,577 |
| worst ten seconds | 1,000 | **11,474** | 2,964 |
| all but six: p99; in those ten seconds | | 381; 521 | 331; 414 |
| a middling member's p99 | | 204 | 210 |
| current after 20 s down: median; worst, s | 10 | 9.1; **16.9** | 16.9; 66.9 |
| after a 90 s cut | 30 | 70.4; **119.9** | |
| after a 300 s cut | 100 | 154; **168,** and eight only after the load | |
| offline edits everywhere | 10 | **11.9** | |
| save p99; read p99, ms | | 68; 29 | 90; 36 |
| a member's CPU | | 53% | 44% |
| wire bytes an edit; received twice | | 52; 1.4% | 81; 0.25% |
| edits that failed, about the killed members' share | | 34,565 | 67,541 |
| verdict | | nothing lost; equal clocks; equal in sixteenths | nothing lost; equal clocks; equal in quarters |

Version 1 had 513 and 1,341 ms, with values and no index, on other hosts. **So both figures are worse than version 1's.** We did not run it on these hosts, and a regression is not ruled out.

- **A few members make the tail.** In the first run the second and third worst had 30 to 70% of their cores stolen while they were late. The worst had 10 to 30% stolen, just as 72 members returned, which explains less.
  All six worst were on the third core of their machines, which also takes the interrupts of one of its devices. The second run's worst were not traced.
- **Returns from cuts are slow, and that is ours.** The worst from the 90 s cut used 85 to 90% of its core for 100 s, with next to nothing stolen. We have no profile of one.
- A member that is short of processor time can take its line for thin, and use one neighbour alone.
- Returning members' indexes fell over a minute behind, and refused queries meanwhile.
- One idle member had built 86% of its index after 225 s. Under load, at three members, 200 queries of 100 matches took 22 to 43 ms at the median and 75 to 249 at p99, and nine counts of a million 308 to 691 ms.
  Their matches were checked for being in range, and not for completeness.

The cluster cost 790 core-hours, of which about 250 were spent idle: before the first start, and between a run's end and its fetch.
