# Give queries a share of head starts, and merge whole tiers

2027-01-08. In force.

**The problem.** [At 40 million documents](indexes-under-load.md) a page of 100 had a p99 of 791 ms, against a target of 20, and nothing had been traced.

**The method.** `depot-lab bench query --records 2000000 --first 3 --phase 20s --queries 20 --log-limit 512MiB --seed 7`, with the folders in memory, while Go's profiler and then its tracer ran.
With `--memory 64MiB` the trees take as many flushes as at full size. That overstates the load, since the collector then runs five times a second and the tables are tiny.
Each figure is of one run on a shared machine, where an edit with no index cost from 10.6 to 17.3 µs. **Nothing was run again at full size.**

## What the traces showed

- A page took 7.6 ms of the core. It outran its head start of 5 ms, and then waited for turns for up to 35 ms. A query that came right after a late one had no head start.
- With 64 MiB the core was full, and single queries took 1.1 s. They followed the log with the lock held, at a long call's pace, and so kept the follower out. The lab asks one query at a time, so the queue behind them made p99 3.5 s.
- A build kept the core for 8 to 11 ms at the start of a step, where it sorted every index's memtable.
- Two guesses were wrong. None of the eight slowest queries of any trace waited in `makeRoom`, and none waited for the lock for over 4 ms.
- The 289 ms of saves during a build did not come back: p99 was 21 ms, beside 14 with no index.

## The changes

| | change | what it gained by itself |
| --- | --- | --- |
| 1 | head starts draw on a fifth of the time, and save up to 10 ms | of the eight slowest queries, all had waited for turns, and then one. Changes 2 and 3 share in that |
| 2 | a query reads the declarations only if the log shows that they may have changed | 0.6 ms a query, in the profile |
| 3 | a memtable's short runs are merged, and not sorted again | 1.1 ms a query became 0.3 |
| 4 | a first build walks no rows | sorting fell from 25% of the build to 7%, together with 3 |
| 5 | a build gives way after each index's commit | its longest run fell from 10.7 ms to under 3.5, together with 4. Saves' p99 stayed at 21 ms |
| 6 | a query follows the log at the links' pace | with 1 to 7 and 64 MiB, the median traced query fell from 27 ms to 15, and the slowest only from 1.1 s to 0.8 |
| 7 | rows' reads overlap only after two slow ones | none shown. With a load of 113 on 32 cores, a third of the reading was still in goroutines |
| 8 | a tier is merged whole, the longest first, and at once | not measured by itself |

Change 8 came from reading the code. A tier's merge could be paced like a rewrite of its partition, and took only the newest twelve tables. All that had gathered meanwhile lay under its output, where no later tier reached them.

| 2 million documents, 1 GiB | before | with 1 to 5 |
| --- | --- | --- |
| a page, at the median | 11.3 ms | 9.2 ms |
| at p99 | 58 ms | 27 ms |
| at p99, backwards | 71 ms | 28 ms |
| building three | 63 s | 43 s |
| more for each edit | 10.5 µs | 10.0 µs |
| a save's p99 beside queries | 23 ms | 22 ms |

## The worse runs

- With 1 to 7 and 64 MiB, the machine's load rose to 113. The build took 141 s, against 87 before. The indexes then fell so far behind that a count was refused with `index_building`.
- With all eight, the build took 189 s with 64 MiB, and 83 s with 1 GiB. The machine was slower then: reading links, which had not been touched, took twice the time in the first, and an edit with no index took 17.3 µs in the second.
  The first was stopped before its queries. In the second every answer was right, the median was 12 ms, and p99 was 29 ms, or 60 backwards. Its 4.7 µs more for each edit comes of that slow first phase, and is no gain.
- On an otherwise idle machine of 32 cores, at 1.5 million documents, a time limit that was too short ended every run before its answers had been checked. So those gave no latencies.
  With 1 GiB, the six runs of the old code ended their load after 92 to 96 s, and the six with all eight changes after 82 to 85 s. With 64 MiB it was 100 s or more, and 90 to 96 s. Nearly all of a run but its build is of a fixed length.

## What is left

- **20 ms is still missed.** The slowest queries now meet a collection, or wait up to 14 ms for the log's sync, which they ask for only after their walk. Asking first was not tried.
- **5 µs is still missed.** Decoding takes 2.8 µs of an edit, and rows 4.2. In a folder in memory, 0.5 of that is a `preadv2` that is followed by a `pread`.
- Decoding is 44% of a build.
