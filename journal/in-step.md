# What every member does at the same moment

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

**So the old code meets the target too, on a good host.** What changed is the margin. [The performance page](../docs/performance.md) has the final runs.

## The storm's own cost

An edit of the storm names every sibling that its author read, and dozens of concurrent edits name the same ones. More siblings cost more CPU, which makes more latency and so more
siblings; we think that was the collapse on a busy host. The store now hears of each removal once (`replica/removals.go`), so a read has far less to fold, and a parked edit is
looked at again only when what it lacked has come (`22a2a32`). Siblings fell from 35 to 42 to about 34. No later run met so busy a host, so **the collapse is not shown to be gone**.

## A trade-off: shorter waits

At 1,000 members an edit waits up to 150 ms at each of five hops, and up to 220 ms for a watch's sync. `d05791a` made those 120 and 110 ms, and relayed with no pause.

| | 1,000 members: p50 | p99 | save p99 | `storm`: normal p99, and times that |
| --- | --- | --- | --- | --- |
| as it is, `0cddbbf` | 843 ms | **1,050** ms | 57 ms | 820 ms, 1.07 (`caa337d`) |
| shorter | **777; 750** | 1,242; 1,249 | 158; 207 | 1,118, 1.22; 833, 1.59 |

The median gained and the tail lost, probably since the extra syncs bring [the disk](syncs-on-a-busy-disk.md) nearer to tipping. A gap of 140 ms with the old stretch was no safer: one `storm`,
a machine's first run, gave 2.68. We went back.

## Memory at 1,000 members

We blamed the reports, which grow with the square of the members. But under load every member was at 55 MiB, and only the six that had been cut off went higher, when they came back.

- A cut-off member calls 83 strangers a round. The lab's links take a call and say nothing, as a proxy may, so 400 handshakes were waiting, which took about 10 MB more outside the heap than 128 do.
  Past 128 the oldest is now dropped (`125130e`).
- It can use few of the edits in each frame at first, and each that it kept held the whole frame: 9 MB in one profile. Those are now copied (`4c32695`).
- Reports are kept with a number in place of each origin, in about a third of the bytes (`9623e3b`).

The peak was 90 MiB at `d40eea9`, 83 with the last of these, 72 to 88 with the last two, and 75 with all (66 twice with the shorter waits).

## Idle traffic after restarts

It was 17.6 kB/s after 10,000 restarts, and 0.59 before. One cost is a passing one, and would follow any burst of edits by many members: each member must report once more after the last
edit, and names every origin that is not yet stable. But by then all name the same clock. A report's clock is now sent as its difference from the one before it on that link (`9623e3b`).
With 200 members and 4,000 restarts, 0.38 kB/s had become 2.06 at `13ccf64`, and now becomes 0.47. Under load no two reports are alike, and nothing is saved.

**That was not all of it.** At 600 members and 10,000 restarts, `9b468cb` still sent 10.7 kB/s, against 0.50 before them. We took the small run for proof. [Counting](past-runs.md) found the rest.

## Wrong guesses

- *The members flush together, or fold the hot key's changes at every read.* Flushes were already apart, and folding cost 2 to 3% all through the storm.
- *A longer round trip would give 85 members the siblings of 600.* It gave 17 in place of 14.
