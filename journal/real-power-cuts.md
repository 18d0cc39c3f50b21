# Run the outside check on real machines, with real power cuts

2027-01-04. In force.

Ten machines with 1% loss, and real power cuts that drop unsynced writes.

| commit | operations | faults | result |
| --- | --- | --- | --- |
| `4d02cfa` | 269,975 | 3 power cuts of all ten and 3 of one; a pause; a slow disk | every promise kept |
| `7c2eb50` | 301,362 | 3 of all and 3 of one; a pause; a slow disk; a partition and a one-way one; a destroyed machine | the five kept; "watches" broken |
| the same product, and the check of `f880c91` | 323,999 | the same seed and faults, with the last cut planned for 352 s, about where delays had put it before | every promise kept, with three watches resumed across the last cut |

In the second, the last power cut came 5 s before the end. It closed no connection, so the check took a watch of the dead process for one
that was connected and had nothing to say. The check now probes its connections, and no rule changed. A second reader agreed that it had been wrong
and is as strict, and noted that a watch which never reconnects is still left out silently.

On our own store, with `--memory 2MiB` so that it flushes and compacts throughout. A file that was never synced came back empty from 109 of 111 power cuts.

| commit | seed | operations | faults | result |
| --- | --- | --- | --- | --- |
| `9c6c4f3` | 914127 | 275,120 | the plan of the next row | every promise kept |
| `316ed61` | 914127 | 276,534 | 6 power cuts of all ten and 7 of one; a pause; a slow, a full and a destroyed disk; 3 partitions | every promise kept |
| `316ed61` | 914128 | 111,603 | a 16 KiB log, for 348 state deltas; 4 power cuts of all and 4 of one; a slow disk; 3 partitions | every promise kept |
| `a8c272a` | 914128 | 115,416 | the same log, and no added loss; 4 power cuts of all and 2 of one; a pause; 2 partitions | every promise kept |
| `1f8ca60` | 914127 | 272,596 | 6 power cuts of all ten and 7 of one; a pause; a slow, a full and a destroyed disk; 3 partitions | every promise kept |
| `1f8ca60` | 914128 | 107,585 | a 16 KiB log, for 317 state deltas; 4 power cuts of all and 4 of one; a slow disk; 3 partitions | every promise kept |

The last two are the first with a preallocated log and deferred syncs. The unsynced file came back empty from 110 of their 112 cuts. The other two
were on the slow disk, and slowing a disk saves what it holds. They repeat the runs of `316ed61`, but not exactly:

- Those plans were not kept, so they were rebuilt from the records and logs. Faults came up to 35 s later in the first run, and 5 s in the second.
- A cut of all ten took them one after another, over 4 to 6 s, and none started until all were down. So a member cut early had a few seconds in which its last edits could be synced elsewhere. One such cut in each run came while every member was cut off from the others.
- The destroyed disk was a deleted folder, and not a new machine.
