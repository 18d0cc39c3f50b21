# Keep and send reports as differences

2027-01-04. In force. Ended origins now also [leave the clock](retiring-origins.md).

In this entry, *news* is a control message.

**The problem.** Every start leaves an origin in every clock. At 600 members, idle traffic was 0.5 kB/s, and 10.7 after 10,000 restarts. [One mend](#the-first-mend) had worked at 200 members and not at 600.

## Counting

This time each member printed the bytes of each part of its news, every second. These are means over 90 members, in bytes a second, from one run of each, on a quiet machine.
The parts are before compression. The lab counts from about 20 to 40 s.

    depot-lab bench wide --seed 1 --restarts 10000 --warmup 5s --duration 10s

| about so long after the restarts | on the wire | reports | watermark | reports waiting to be sent | origins not stable |
| --- | --- | --- | --- | --- | --- |
| before, `6de30d3`: 5 s | 17,797 | 29,517 | 8 | 294 | 9,895 |
| 15 s | 12,904 | 21,878 | 7 | 120 | 9,895 |
| 30 s | 16,047 | 26,470 | 27,677 | 37 | 4,074 |
| 35 s | 17,286 | 84,830 | 1,304 | 14 | 801 |
| 45 s | 780 | 639 | 8 | 9 | 682 |
| after, `314f79e`: 5 s | 2,596 | 1,901 | 293 | 13 | 1,080 |
| 30 s | 711 | 207 | 124 | 8 | 984 |

The lab's figure was 9.48 kB/s before and **0.59 after, against 0.50 with no restarts.** So it did pass, after 45 s, and it was the reports:

1. **They queued.** A link sent 25,000 entries a round, counting those that cost no bytes. That was three reports, and a restarted member needs 600. The queue kept the
   watermark from moving, which kept the reports long. Old reports, all different, were still arriving 25 s after the last edit.
2. **They swung.** A report leaves out what is stable. When 9,000 origins became so, reports from before and after took turns on each link, and each differed from the last by 9,000 entries.

## Options

| | |
| --- | --- |
| Count only the entries that differ | Needed, but not enough: each report still cost 10,000 entries of work and memory at every hop. |
| Cap a report's entries | Trimming would take half an hour to get through them, and salvage relies on reports that name every run. Not built. |
| A digest in place of the clock | Works only when nothing is written. Not built. |
| **Keep reports as they are sent, as differences** | Chosen. |

Origins are numbered as they are first heard of, so old runs lie together. A clock is kept in blocks of 256 numbers, and shares with the last on its link each block that did not change.
A difference at or below the sender's watermark is not sent at all, so a rise changes no report. A relayed report may then be wrong down there, where it can raise no watermark above one that already exists.
Subscriptions are now abridged too. This is `depot/3`.

In the second run the watermark kept up with the restarts, so no large rise fell in the count. A test covers the reports' side of one. The rise itself is still two bytes an origin on each link, once, before compression.

## What still grew with past runs

Until [origins were retired](retiring-origins.md):

- **A new link exchanges whole clocks,** about 100 kB each way at 10,000. They differ in the live origins, which are scattered among the dead, so a digest of each member's part would not match. Set reconciliation would work; it was not built.
- **Each round goes over the clock about ten times,** and a status request sorts it. By arithmetic that is 2 or 3 ms at 10,000.
- **Each link remembers every origin,** in 32 bytes.

An edit looks only at its own origins.

**Wrong guess.** We had suspected new links. None was made while the lab counted.

## The first mend

It was 17.6 kB/s after 10,000 restarts, and 0.59 before. One cost is a passing one, and would follow any burst of edits by many members: each member must report once more after the last
edit, and names every origin that is not yet stable. But by then all name the same clock. A report's clock is now sent as its difference from the one before it on that link (`9623e3b`).
With 200 members and 4,000 restarts, 0.38 kB/s had become 2.06 at `13ccf64`, and now becomes 0.47. Under load no two reports are alike, and nothing is saved.

**That was not all of it.** At 600 members and 10,000 restarts, `9b468cb` still sent 10.7 kB/s, against 0.50 before them. We took the small run for proof. [Counting](#counting) found the rest.
