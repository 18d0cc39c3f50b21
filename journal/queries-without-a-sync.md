# Answer a page without a sync, and overlap its reads

2027-01-09. In force.

**The problem.** [Queries](tail-of-a-query.md) missed every target of time, and nothing had been run at 40 million documents since their pacing was changed.
Unless another is named, the figures here are from the shared machine, a Xeon of 2.1 GHz with a load of 25 to 65 on 32 cores. Its kernel evicts idle pages, so 2 to 4% of the tables were not cached.

## The sync

Under load a query's moment is never durable, so every page waited for a sync (R5). A save's p99, which is mostly that wait, was 16 to 23 ms with no index. So a page could not meet 20.

| option | |
| --- | --- |
| ask for the sync before the walk | not built. It hides 5 ms of the wait, and none of its tail |
| wait for the last edit of each key, by the engine's table | not built. With 32,768 slots, a quarter of pages would collide. It says nothing of a document that has left the page |
| **list the unsynced edits' keys and entries, and wait only for those that the page has met** | chosen (ddb4dd2c) |

If no later edit has changed an entry that the page walked, or a document that it read, the answer is also that of the last sync.
These still wait for the whole moment: a scan, a page with a context that has a horizon, and any query just after a step of a build or a reset.
So does one after the follower has read a document that had a later edit. That read passes over the entries which the document had in between, and a power cut could leave just those.

## The other changes

| change | what it gained by itself |
| --- | --- |
| a flat patch is checked and parsed in one pass (240944f0) | parsing fell from 25% of a build's walk to 11%, in profiles of one index and of three. One index of 40 million took 660 s before and 466 s after, with other speed work too |
| a page's documents are decoded sixteen at a time (40665cd3) | not measured apart. Decoding had been a quarter of reading them |
| a page's documents, and a drain's rows, are read with a spare goroutine always ready (the same) | at 40 million, with the last change, the median page fell from 15 ms to 11, and the traced p99 from 250 to 94. The first run came straight after a build |
| waits for the disk and the lock use none of a head start (the same) | not measured apart |

The spare goroutine replaces the rule that rows overlap after two slow reads. Misses came one at a time, so that rule seldom began.

`bench query --records 2000000 --first 3 --phase 20s --queries 20 --log-limit 512MiB --seed 7`, in turn, with these changes alone:

| | before | after |
| --- | --- | --- |
| a page at the median, ms | 11.6, 11.7, 9.7 | 8.0, 8.7, 8.5 |
| at p99 | 26, 25, 18 | 22, 20, 17 |
| at p99, backwards | 45, 34, 25 | 18, 57, 20 |
| building three, s | 64, 70, 60 | 48, 62, 52 |
| more for each edit, µs | 6.7, 8.0, 7.5 | 6.8, 6.9, 7.0 |
| the worst count of a million, s | 1.3, 2.0, 0.7 | 1.1, 1.6, 1.7 |
| a save's p99 beside queries, ms | 27, 27, 22 | 23, 29, 24 |

The median and the build have gained. The tails overlap, and neither an edit nor a count is cheaper.

## At 40 million documents

`bench query --first 1 --phase 90s --log-limit 512MiB --seed 7`, changed to pause its load at the end, restart the member, and repeat the last three phases for 45 s each.

| | the run | after the restart | target |
| --- | --- | --- | --- |
| a page at the median, ms | 9.5 | 9.6 | |
| at p99 | 34 | 63 | 20 (missed) |
| at p99, backwards | 48 | 45 | 20 (missed) |
| counting a million at the median, s | 0.4 | 0.7 | |
| the worst of ten | 0.6 | 1.6 | 1 (missed once) |
| more for each edit, µs | 14.1 | 14.4 | 5 (missed) |
| more written for each edit, bytes | 303 | 138 | |
| a save's p99 beside queries, ms, against 18 with no index | 21 | 20 | |

One index took 466 s to build, with saves at a p99 of 27 ms, and the other two 943 s together. Each takes 42 to 51 bytes a document. The member's peak was 1,079 MiB.
In an earlier run the worst counts were 0.4 and 0.7 s.

All 910 answers of the run were right, and those after the restart were not checked. **The last check, of every group, failed.** The change to the benchmark let about one edit a second through its pause without noting it in the truth,
as the member's count of edits showed. With the load stopped, the groups of `/depot` were those of a fresh build for all 40 million documents, and those of a scan for a sixteenth. The other two indexes were not checked again.

## Less garbage

In a trace at 2 million documents, the five slowest of 560 pages came during a collection or just after one. In three of them Go's sweeper had more of the core than anything else, 28 to 39 ms.
It is always ready to run, so Go then looks at its sockets only every 10 ms, and the scheduler's turns wait for such a look.

| change | what it gained by itself |
| --- | --- |
| `HashHistory.Prune` bisects the time and drops 512 runs a batch, where it sorted and made one batch (78bd63c3) | a timer's longest wait in `BenchmarkPrune` fell from 13 ms to 5.1, at the worst of three |
| queries and the search for conflicts merge documents in reused memory (843cd980) | merging fell from 28% of all that is allocated to 5% |
| overlapped reads do not wait for an idle spare goroutine (90eb19f1) | not measured apart. Waits there had been 5 to 7 ms of each of those three pages |
| a key's hash, the follower's events and a page's lists allocate less (358a683c) | not measured apart. They had been 9% of what is allocated |

With all four, a trace of 28 s had two collections where it had had four, and each marked for 33 to 43 ms where it had taken 73 to 94.

The runs below are `bench query --records 2000000 --first 3 --queries 20 --log-limit 512MiB`, with e831609d and these changes in turn. Every answer was checked, and was right. A page's figure is the worse of the two directions.
On an idle AMD EPYC of 32 cores, there were three rounds of four runs side by side, with seeds 7 to 10 and phases of 8 to 11 s.

| the median of twelve, and the range | before | after |
| --- | --- | --- |
| a page at p99, ms | 48 (11 to 85) | 14 (12 to 22) |
| more for each edit, µs | 7.8 (4.9 to 10.7) | 6.7 (4.8 to 13.6) |
| a save's p99 beside queries, ms | 18 (15 to 21) | 17 (15 to 18) |

**That overstates the gain.** With about a hundred pages in each direction, p99 is the slowest or the next, and so short a phase may have no collection. These two pairs had phases of 30 s and seeds 7 and 8, on a shared EPYC with a load of about 30.

| | before | after |
| --- | --- | --- |
| a page at p99, ms | 19.8, 20.3 | 19.3, 14.5 |
| the slowest page, ms | 49, 78 | 31, 120 |
| an edit with no index, µs | 12.4, 14.7 | 11.7, 11.0 |
| more for each edit, µs | 8.0, 6.8 | 8.0, 4.6 |
| the worst count, s | 1.6, 0.7 | 1.6, 0.5 |
| a save's p99 beside queries, ms | 22, 22 | 21, 15 |
| the slowest of those saves, ms | 32, 49 | 36, 129 |

The stall of 120 ms was not traced. An edit's cost has not moved beyond the noise, and **5 µs is still missed.**
A third pair, with seed 9, was not completed: the old code's build took 330 s, where the others took 28 to 50. The core was 79% full, so `GiveWay` may have held the build to its least share. That was not traced either.

## What is left

- **A page that meets a collection is still slow.** At 40 million one came every 7 s and lasted about 130 ms with its sweep. That size has not been run since the garbage was cut.
  The largest parts left are memtables, the log's tail and copies of frames. A turn that does not wait for the sockets during a sweep was not tried: it would lengthen the sweep, and so the time in which saves are read late.
- **An edit's 14 µs** is 7.3 of following, half of it reading rows, and up to 6 of flushes and compactions. Those include the store's own, which the early phase with no index hardly has, so the figure is somewhat high.
  The profile has no other peak, and [the designs without rows](indexes-under-load.md#an-edits-cost) are not exact. Blocks of 512 bytes might save 0.5 µs for 50 MB of memory, and were not tried.
- A count costs 0.23 µs a match on a quiet core, spread over the whole merge. It has under half of a loaded one.
- Three indexes keep about 3,700 tables open, most of them tiny, since every flush writes one for each partition. Sixteen would pass the 8,192 descriptors that the API leaves to the rest.
