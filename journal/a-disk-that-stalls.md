# Go on applying edits while the disk stalls

2027-01-10. In force.

**The problem.** Among 600 members with 40 million documents, 98% of the slowest hundredth of edits waited for members on two machines whose disks were slow in spells. Those showed edits 3 to 7 s late.

We first blamed our own flushes. But in the worst ten seconds each of one machine's three members wrote only 1 to 2 MB a second, a third of the mean, so the disk had stalled by itself.
What was ours is that they then applied a third of the load or less, with most of their cores idle.

An edit cannot be shown before its sync (R5), so a slow disk must cost a sync or two and a read. Three things made it cost more, without bound.

| cause | cure |
| --- | --- |
| The log took 4 MiB of unwritten entries, which is 0.7 s of the load, and only 1 MiB while it rolled or waited for blocks. With slower syncs the member fell ever further behind, and so did all for whom it relayed | Once a reservation has waited 50 ms, live edits *overdraw*: they wait in the tail's memory, with no blocks set aside. With 1 GiB that is up to 7 s of the load, or 4 s in a log that is at its limit |
| A watch read its changed records one at a time, and then waited for a sync after each 100 ms of that | After a slow step it reads up to 128 together, as they were at one moment |
| While a sync hung, each read parsed every unsynced batch, to learn whether it must wait | It passes over most by where their keys lie. A read of one key now always does so, and no longer waits for another key that hashes alike |

## The options for the log

| option | |
| --- | --- |
| show others' edits before their sync | a power cut would take them back, against the third promise |
| set aside 5 s of blocks, in both streams | 60 MB more at each roll, which is every 4 s. And a backlog would keep all that ahead of every save on a slow disk |
| **overdraw, for edits under 5 s old and small saves** | chosen |

**What it risks.** If another program fills the disk during a stall, the overdrawn entries wait for room, as any would on a file system that copies on write. Saves behind them get no answer until then, and none is lost.
So a log overdraws only with four times its memory free beyond the reserve. A member with under 100 MiB never does.

## What it gave

`bench feed` ran with three indexes, `--fresh`, 500,000 documents and 20,000 edits a second. For 12 s a patched program slept 500 ms in each sync, and 200 ms in each first read of a table's block. Each figure is one run.

| p99, ms | shown | relayed |
| --- | --- | --- |
| before | 10,794 | 7,143 |
| with the overdraft | 10,842 | 160 |
| and the watch's records fetched together, and then read | 5,564 | 533 |
| and the narrower wait | 4,970; 4,654 | 161 |
| the watch's records read at one moment instead, beside their sync | 4,603; 2,518 | |
| and 15 ms between two long syncs | 2,544; 2,551 | |

The first two rows grew for as long as the stall lasted, and the others did not. The last five runs had 300,000 documents.

**Our wrong guess** was that a watch need only fetch its records. Their contexts then spoke of the edits that had come during the fetch, so each step waited for two rounds of the log's syncs.
A step now takes its moment first. It still waited for two if a frame came between the next round's start and that moment, which is what the 15 ms are for.

What is left is the rest of one round and all of the next. A round is two syncs in turn if it has a save, and three if the log rolls, which it does every 4 s.
The sidecar would spare one of those, but it takes no group of over 4 MiB, and a second of the load is more.

## Indexes that stayed behind

In that run 192 members said `index_behind` in the main job, and all still did a minute after a surge, though the median core was 23% idle.

- Following left 15% of the core idle, so it had only 8% with which to catch up. It now works [in lulls](work-in-lulls.md), and leaves 3%.
- The documents that it must read came from the disk one at a time, and that wait was charged as work, so it rested for several times as long. Up to 32 are now read together, and the wait is not charged.

Neither was timed at that size.
