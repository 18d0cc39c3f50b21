# Keep history at a few members, in tables sorted by key

2027-01-10. In force.

## The problem

A model tried release 3.0 as a railway's engineer would, and could not learn what a record had said the week before. The feed empties within seconds, and lacks what a state delta brought:
a depot made 300,000 edits of 100 keys during a cut, and its peer's feed had none of them. [The package](../internal/archive/README.md) has the rules that were chosen, H1 to H4.

| option | why not |
| --- | --- |
| Store the feed | It has the holes above, and does not know of them. |
| Each member keeps its own edits | One lost disk loses history, and a question goes to 600 depots. |
| Shard history over the depots | It needs placement and repair, and some shard is always cut off. |
| Archives hold back the watermark | One gap that cannot be filled would stop all trimming. |

## What changed from the design

The design had been modelled but for bases, times and edges' writes. `TestAPastStateIsTheMergeOfTheEditsMadeByThen` now models the first two with real replicas, wrong clocks and gaps that fill in any order, against the kernel's own merge. An edge's write that is made twice has a story in the simulator, and no model.

| the design | what was built | why |
| --- | --- | --- |
| A folder for each day, with a base | Files that describe themselves, and a base each quarter of `keep`, or daily if the edits outweigh it or there is a gap | Ninety bases would dwarf a quiet cluster's edits, and a late edit belongs to no one day. There is no manifest to lose. |
| A receipt is a reserved record, written each minute | An author calls the archive and asks | A receipt names 600 origins, and every member would store and relay it. The cost is that no trail of clocks says which edit came before which. |
| A past state replays edits in order | A merge that takes them in any order, and a *fold* of the state in a busy key's rows, every 512 or more | Filled gaps arrive out of order. A counter with a million edits must not replay them all. |
| An edit's time is raised to those of the edits that it awaits | The same, in microseconds, and then one more | Equal times would list an edit before the one that it replaced. |
| A list is newest first | By key, and each key's newest first | Newest first across a prefix needs a second order on the disk. |
| Remakings are listed once, by label | Every making is kept, and a read leaves out the losers by the store's receipts | Which making wins may be known only after both are on the disk. |
| Any depot may keep one prefix for itself | Not built | It can be declared an archive, at the price of having the same prefixes as the others. |

**The rule for times was incomplete.** An edit can arrive while one that it awaits is in a gap, so there is no time to raise it to. It then goes by the stamp that it carries for that edit, and one round of filling files its edits in causal order. What is left is W32.

**A member keeps its own edits in half of its log, and not all.** Otherwise one absent archive would push out the edits of others, which short cuts are repaired from.

## What a first trial found

A model tried it before it was merged, and found four faults. Each now has a test.

1. An archive whose clock ran fast trimmed its history for good. It now goes by the median of five members' clocks, and the time by which it trims gains at most an eighth on the time that it has run.
2. A restore or a salvage replaced the data folder, and the history in it. The archive is now beside that folder.
3. A list of a prefix that was only partly archived looked complete. Answers now name the parts.
4. A member that had stopped being an archive kept its files and said nothing. It now has a condition.

## Figures

All are from the shared machine, with a load average of 75 to 130 on its cores, so times are high and vary.

**Bytes.** `BenchmarkArchiveBytes` has the kernel draft the lab's mix for 600 depots of 30 authors, at the 2.4 edits for each record that a full-sized table has. A block stores its rows by column, and is compressed whole.

| rows in a block | bytes for a document's edit | median list | median past state |
| --- | --- | --- | --- |
| 1,024 | 40.4 | 3.6 ms | 2.2 ms |
| 256, chosen | 43.8 | 1.4 ms | 1.1 ms |

The target was 55, and the design's prototype took 45. A plain value's edit takes 90, which misses the design's 75. Its prototype took 67, with a whole day in one table. A base takes 83 bytes a record.

**Reads.** `BenchmarkArchiveReads -archive-edits 100000000 -archive-records 10000000` writes the worst shape that merging leaves, 21 tables and a base, in 5.1 GB. It writes them directly, and times 500 reads of each kind in the process, without HTTP or a link. This is one run, in milliseconds, against a target of 50 at p99.

| | warm, median | warm, p99 | cold, median | cold, p99 |
| --- | --- | --- | --- | --- |
| the last 100 edits | 6.9 | 25 | 26 | 87 (missed) |
| the same with what each changed | 6.6 | 30 | 16 | 57 (missed) |
| a past state | 2.3 | 18 | 3.3 | 20 |

*Cold* follows the eviction of every file from the system's cache. Lists with differences do more work, so their better cold figure shows the noise. Reading the tables one after another took 182 ms cold at p99 with only a million edits, and the machine busier, so a read now asks them all at once, and skips those whose keys end earlier.

**Processor time.** `depot-lab bench feed --documents --records 1000000 --duration 40s --audit 4 --archive self` feeds one member of one core 25,000 edits a second. It kept up, at 23.9 µs an edit against 16.5 without the archive: 0.6 of a core, where two were allowed. The run is too short for the larger merges, each tier of which adds about 5 µs an edit.
On one core its own saves suffer, with a p99 of 168 ms against 65, so the guide advises two.

A member that is no archive does nothing for an edit. Before it drops a segment of its own log it looks at its receipts, and asks for new ones by a call.
The target for it, within 1% of processor time and 5% of p99, **was not shown**. In two pairs of runs, `--archive other` against `none`, an edit took 49.8 µs against 45.9, and 49.6 against 49.3. Saves took 238 ms against 209 at p99, and 211 against 168.
Those runs fell behind, with or without the archive: the one that was looked at applied 10,500 edits a second. The machine was overloaded, but that was not shown to be the cause. They need repeating on a quiet one.

**Faults.** Six runs of `depot-lab record --archives 2`, of 30 seconds to 3 minutes, found every edit that was owed in the history or in a named gap. Two had `--faults all`, of which a run draws only some kinds, and one of those two was owed no edit. They alone named gaps, and both had given up records.

## For what comes next

Only values and documents are filed: `folder.ClientKey` decides. A merge of tables takes a filter of rows, and the header keeps the dots apart from the rows, so an erasure can drop rows and leave no gap.
