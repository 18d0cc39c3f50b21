# Check the first part of release 4.0 from outside

2027-01-10. In force, as a record of that check.

A model that wrote none of the code read what had changed since release 3.0, and tried to break it. The machine was crowded, with a load average of 100 to 400, so nothing here is a timing.

**What was read.** Terms in edits, purges of indexes and their leases, the packed log and its selections, splicing, cursors and credit, the link with 3.0, levels, escrows and citations, spent sums, the renewal of dictionaries, shed calls, the Go client's updates, the import's progress, and the shortened audit of a run across machines.
The edge's split, the tablet, the console and most of the new memtable were not read.

## What it found

Each was found by reading or by an earlier scene, and none by random faults. All four are fixed.

| finding | cause |
| --- | --- |
| An import was killed with a batch in flight, and a crew then made one of its keys. The next run left out the other 199 records, and exited with 0. | [Any one key](import-progress.md) was taken to show that the batch had landed. |
| Some seconds after an upgrade, the salvage of a folder of release 1.0 entered nothing and blamed a fork. A count was 17 for 22, and a deleted record stayed. | It compared patches by their bytes, which [a pass](purging.md) had respelled. The scene of that salvage passed, since it did not wait. |
| A context with a summary of counts stopped matching while nobody wrote. This one was not played. | Its digest had [spent sums](drop-spent-sums.md), which each member drops when it likes. |
| Ten open orders still took 40 to 76 ms to find. | Each poll of a first page gave out a cursor, which [kept the closed orders](indexes-that-forget.md) in the range. |

The second and third have one cause: background work now changes stored bytes that other code took to be fixed. Whatever compares two replicas' records should be tested after a pass.

## The recorder

- **`logloss` missed** in three ways. Its write shared a block with another, or had left a small window, or its first flip took a peer's edit from the same block, so that the member took no more writes. It now makes a run of writes, and damages one that has a block to itself in both streams. It then hit three times of three.
- **Two runs took 22 rounds to agree.** In both, an edge was still handing over its outbox, so writes had not stopped, and the members were two edits apart at the instant of the look. A round with a new edit is now left out of the bound. That loosens the judge to the promise's own words.
  Our first try went by the edge's `outbox`, which falls only once writes are released, and so missed most of those rounds.
- **Seed 593712463, which once took 34 rounds, is not explained.** Its record was not kept, and our one replay was starved of processor time. The edges may have been the cause.
- **A full member's safe 503, which the judge once refused, did not come back** in 61 full disks. The candidates are `home_unreachable` to a push, and `syncing` to a token with a role. The judge still allows neither, since we would not excuse an answer that we had not seen.
- `--from` now refuses the faults that its script has no place for. A member that joined ran 4.0, and so was no straggler.

Five runs were judged to their end, two of them drawing on every fault. None lost a write or gave a wrong answer. Four missed the bound: the two above, one by 43 rounds in which the slowest member counted only 17, and the last.
That one, seed 815191872, took 33 rounds after the fault `away`, with the new count. At round 20 the member that had been away was in a full resync, with 4,926 edits to hand over. It is not traced, and may be what the 34 rounds were too.
Two more were starved: in one the members did not agree within a minute, and the other was stopped unjudged. **So the bound has yet to be shown on quiet cores.**

## The earlier scenes

All 73 regressions passed with cursors and credit, and so did the 21 quick scripts of faults. Of the 207 scenes of bugs, 205 were played, but about 110 of them only before cursors and credit, spent sums and renewals had come.
`Feed1` awaits history, and `Ops4` needs the way back to release 1.x, which has gone. `Tablet11` failed once on starved cores, and passed when played again. That was not traced.

## Tests that were replaced

The list of tests was compared with that of release 3.0, and the changes to the stories, schedules and oracles were read. One commit had dropped tests without saying so, and one of those is back.
D3 has one more refusal, which the changelog names. W9 now states limits that were open bugs. The shortened audit has no hole that we could find, and [the argument for Audit5](bugs/bug-audit5-an-old-image-answers-while-cut-off.md) holds.
