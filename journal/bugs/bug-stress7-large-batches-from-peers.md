# Stress7: Peers' large batches took a small member past twice its memory

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of stress.

**How it showed.** Batches of 8 MB from seven peers, with twenty readers of the feed, took a member of 128 MiB to 293 to 320 MiB.

**Cause.** A heap profile showed two things. A store's batch grew one buffer, and its entries kept every outgrown copy, which is five times the values. And four pages of the feed were read at once, each holding a batch three times.

**Fix.** A batch begins a new buffer in place of growing a large one: 276 to 280 MiB by itself. A page of the feed counts for 24 MiB at its gate: 294 MiB by itself. Together they gave 245 to 258 MiB in four runs, which was not enough. A member of under 256 MiB therefore also holds one huge frame at a time, and not two: 215 to 231 MiB in six runs.

**Test.** `TestALargeBatchHoldsItsValuesAboutOnce`. The other two parts were measured only on real processes.

**Cost.** A member of 128 MiB reads one page of the feed at a time, and one of 1 GiB ten, where they read 4 and 32.

**The margin is too small.** On a crowded machine a later run reached 274 MiB, and failed. Three more gave 198, 232 and 255, against 248 to 252 for ee8046af beside them.

**What is unclaimed.** In a run that peaked at 228 MiB, a profile showed 122 MiB live, which the collector's limit multiplies by 1.5. Of that, 38 MiB were five batches that links had read for themselves (`wal.scanner.bytes`, under `stream.Live.Next`). Every link reads every entry. One that has left the log's memory is read from its file into a new buffer, which no budget counts, so this grows with the neighbours. Cursors should share a large block, or take turns at reading one. That has not been built.

**Still open.** [Stress7b](bug-stress7b-links-read-large-blocks.md).
