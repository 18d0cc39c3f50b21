# Do not compact a fresh copy

2027-01-09. In force.

**The problem.** A replica that only applies seemed to have become dearer, and to miss [half of Valkey's processor time](against-other-replicas.md).
These runs of `depot-lab versus SYSTEM --records 1000000 --duration 40s --backlog 300000` were made in turn on an idle machine of 32 AMD EPYC cores, each with Valkey beside it.

| | 5fe901af | c23d56bf |
| --- | --- | --- |
| µs an edit | 3.33, 3.12, 3.05 | 3.48, 3.73, 4.52 |
| times Valkey's | 0.43, 0.42, 0.40 | 0.45, 0.52, 0.56 |
| bytes written an edit | 161, 173, 166 | 154, 238, 232 |
| wire bytes an edit | 80, 77, 78 | 70, 71, 69 |
| the copy, s | 3.2 | 3.2, 4.2, 4.2 |

## The cause

It was no regression: both commits have two kinds of run. We made twelve of each, four at once, and listed the replica's tables twice a second.
In some, it wrote its whole store again just after the copy, and the new tables were as large as the old.

| | 5fe901af | e831609d |
| --- | --- | --- |
| runs with that rewrite, of 12 | 3 | 4 |
| their µs an edit | 3.71 to 4.50 | 3.74 to 4.04 |
| their bytes written | 237 to 260 | 221 to 234 |
| the other runs' µs | 2.81 to 3.97 | 2.79 to 3.23 |
| their bytes written | 158 to 179 | 147 to 180 |
| Valkey's µs | 7.85, 7.13, 7.10 | 6.94, 7.21, 7.28 |

`gc.Reclaim` asked for it. After three rounds with no edit, that compacts the store if the clock has risen by a quarter of its entries. A state delta raises the clock by all of history.
A new member waits some rounds to be ready, and the load waits for that. If the copy ended at 3.2 s the load came first. At 4.2 s it was a race, and all seven were such runs.

So any member that was refilled in a quiet cluster wrote its store twice.

## The choice

In a round with a state delta, the changes count for no more than the entries that the store had before. An empty member therefore keeps its copy, and one that returns with many outdated records compacts as it did.

**The price.** A record that was copied before it was stable keeps its note of removed versions until its partition is next compacted. That is 28 bytes at most, and a restart already had the same effect.

Having the benchmark wait for a quiet replica would have hidden the waste, so the benchmark is unchanged.

## Afterwards

Three rounds on the same kind of machine. Each ran one old replica, three new ones and Valkey at once.

| | first round | second | third |
| --- | --- | --- | --- |
| Valkey, µs an edit | 8.90 | 7.83 | 7.25 |
| e831609d, which happened not to rewrite | 4.78 | 3.72 | 2.94 |
| c23ef780 | 4.91, 4.76, 4.62 | 3.73, 3.73, 3.65 | 3.17, 3.23, 3.28 |
| that, over Valkey's | **0.55, 0.53, 0.52** | 0.48, 0.48, 0.47 | 0.44, 0.45, 0.45 |
| its bytes written | 172, 174, 160 | 172, 170, 170 | 160, 161, 161 |

None rewrote its copy, but only three copies took 4.2 s, so the test in `gc` is the better proof. **The median meets the target with little to spare, and the first round misses it.**

- A machine's first round had twice the time in the kernel, in both sets. We think that is [memory which the host has yet to supply](warm-memory.md): clearing the growing heap's pages was 15% of one profile.
- Seven of the nine copies took 79 to 83 MB and then 73 to 75 bytes an edit on the wire, where e831609d mostly had 71 and 69. **We did not trace that.** The writer's dictionary may differ: 5fe901af's copies varied from 83 to 96 MB.
- In three pairs of `bench feed --records 2500000 --memory 80MiB --duration 30s` on a busy machine, an edit took 15.9 → 14.4, 16.3 → 16.3 and 15.4 → 12.3 µs, and wrote 302 → 303, 298 → 298 and 305 → 309 bytes. It installs no delta, so we take that for noise.
  Of 301 bytes in another run, the store had 151, the log 112, and pages that were written again the other 38.

## Wrong guesses

- [The log's frames and padding](frames-in-the-log.md), or [the tables' shapes](shapes-of-records.md). Without the rewrite, the commit that has them is no dearer. Writing the log is 3% of this replica's profile.
- That the copy's tables lay over a small flush, and so all counted as L0. A trace of four installs showed none beneath them, and the compaction began with nothing in L0.
