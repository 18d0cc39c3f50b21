# Stagger what every member would do at the same moment

2027-01-04. Withdrawn: it served only the latency targets of `wide`, which [no depot resembles](stand-ins.md). GOGC is no longer drawn at random, but members still roll their logs at different times.

In this entry, to *fold* is to merge a record's stored changes.

**The problem.** In `storm` at 600 members, other keys' p99 was 3.4 and 4.0 times normal. The miss was one stretch of ten seconds, 15 s into the storm, and we
did not know why. With 1,000 members, `wide` had shorter stretches of the same kind.

**It was not the storm.** Every member takes the same edits, so whatever is set off by a count of bytes happens everywhere at once. The 32 cores are four fifths busy,
so a tenth more for a few seconds makes a queue. A profile of 85 members on five cores, cut into slices of ten seconds, showed it: compaction took 0.3% of the members' CPU
before the stretch, and 14% during it. The storm only began at the right time. Mending each of these uncovered the next.

| in step | why | now | commit |
| --- | --- | --- | --- |
| a small store's first compaction | The head start that should have set members apart was spent on a queue of 15 kB. The records then fell due at the fourth flush, by a rule meant for queues. All of 16 members compacted within 12 s. | only the records spend it, and that rule leaves them alone | `034a9e7` |
| working out the watermark | It reads every entry of every report, once a watermark can move, which is a minute into a load. Every member did it every 6 s. It was 5% of the CPU at 300 members. | every 16 s at 600 and 44 s at 1,000, each at its own time; members take each other's results anyway | `a798f63` |
| rolling the log | All reach 8 MiB together. | each member's first segment has its own length | `caa337d` |
| Go's collector | All make the same garbage. Of 90 members, 81 made their second collection within 6 s. | under 256 MiB, each process draws a GOGC from 150 to 400; the busiest 6 s under load then had under twice the mean | `da3b00c` |

None was measured alone. Other keys' p99 over normal, on one quiet machine and then another, with `--patience` cut short:

| | `storm` | its worst 3 s | save p99 |
| --- | --- | --- | --- |
| before, `d40eea9` | 1.10; 1.61 | 1,155; 1,441 ms, both in the stretch | 174; 206 ms |
| `22a2a32`, alternated with those | 1.29; 1.56 | 1,325; 1,429 ms, both once the watermark moved | 95; 161 |
| `caa337d` | 1.07 | 941 | 52 |

**So the old code meets the target too, on a good host.** What changed is the margin. [The record of results](results-before-version-1.md) has the final runs.

## Wrong guesses

- *The members flush together, or fold the hot key's changes at every read.* Flushes were already apart, and folding cost 2 to 3% all through the storm.
- *A longer round trip would give 85 members the siblings of 600.* It gave 17 in place of 14.
