# Drop no feature to make the product smaller

2027-01-05. In force.

**The problem.** Version 1 was to have less machinery than `00cc468`. It has 47,252 lines of Go where that had 26,982, not counting tests, the simulation and the lab.
A fifth of each figure is comments and blank lines. We read all of it once more, when it was 44,846, to find what is dead or written twice.

## Where the growth is

| packages, by their present names | `00cc468` | `48f1564` | of that, outside the files of the features below |
| --- | --- | --- | --- |
| `cmd/depot`, `cli`, `client` | 4,243 | 6,377 | 4,754 |
| `api`, `auth`, `console` | 4,025 | 4,594 | 3,963 |
| `node`, `roster`, `format` | 1,769 | 2,874 | 2,244 |
| `replication` | 5,658 | 8,970 | 6,948 |
| `replica` | 3,044 | 8,639 | 4,382 |
| `storage` | 6,359 | 10,480 | 7,435 |
| `causal`, `document` | 1,210 | 4,573 | 1,555 |
| `budget`, `codec`, `signal`, `prefetch` | 674 | 745 | 745 |
| all | 26,982 | 47,252 | 32,026 |

So 75% of the growth is in files that each serve one new feature. A whole file is put down to its main purpose, so the figures are rough. Much of the rest is the same features'
hooks in older files, and the [protocol's core](protocol-core.md#what-it-did-not-do), which came out larger than the code that it replaced.

| feature | lines in its own files | what dropping it would cost |
| --- | --- | --- |
| repairing damage by range, scrubbing, and reading a damaged log | 3,600 | One bad block would again cost a whole store, and could lose edits that had reached no peer. |
| documents and counters | 3,900 | Every application would merge siblings by itself. Nothing else depends on them. |
| finding and mending a dot that was used twice | 1,900 | A machine that is resumed from a snapshot of its memory could lose an acknowledged write. |
| records that do not fit in memory | 1,300 | One key that is written at many depots at once could exhaust every member's memory. |
| rolling upgrades, key rotation, moved addresses, calling back through NAT | 1,200 | Each is small, and could go alone. |
| encoding a value once: envelopes, dictionaries and frames | 1,200 | Every relay would compress again. |
| the feed of changes, conditional writes, waiting for copies | 700 | Each is small, and could go alone. |
| the index of conflicts | 700 | Listing conflicts would be a scan of every record. |
| retiring origins | 600 | Clocks would grow with every start. |

**The features cost more together than apart.** Each of forks, retired origins, copies, holes and wide records qualifies the sentence "this clock covers this dot, so this record is right".
So code that removes or installs a version must allow for all five. That is why `replica` has grown most, and it is the hardest part to change safely.

## What the reading found

| we looked for | and found |
| --- | --- |
| functions that nothing calls (`deadcode`, and a count of the uses of every name) | None. `Item.Whole` and `document.HasFold` serve only tests and the simulation. |
| options that nobody sets | None. Several are set only by tests. The four that bring about faults are now together in `replica.Simulated`. |
| code that is written twice | A dozen locks made of channels, now `signal.Mutex`; setting a folder aside; an optional dot; a signed number; pinging while busy. What else a search for copies lists is imports, tables and the opening lines of stories. |
| readers of old formats | None. Two checks of a few lines refuse a folder from before version 1, which would otherwise be taken for damaged and be refilled. They stay. |
| mechanisms that only the withdrawn benchmarks needed | A cache of the last eight signed sessions, now deleted. In three runs of `BenchmarkHandler` on a busy machine, a put took 2.6 µs with it and 3.2 to 3.5 without. A get took 2.3 to 3.0 with it, and 3.3 to 4.1 without. At 600 requests a second that is about 0.05% of a core. |

**Our wrong guess** was that some hundreds of lines would go. The merges saved about as many lines as the missing comments added.

Three mechanisms that were meant to go are still here in a smaller form, since removing any changes timing, and would need a run on real machines. A link with an overloaded end lingers twice as long
([by the model's advice](tuning-by-simulation.md)). A round waits a little to share another's sync ([fewer syncs](fewer-syncs.md)). A returning depot's own edits come at a pace ([catching up](catching-up.md)).

## The decision

Nothing large can go without a feature. Those that keep a promise stay, and the rest are what users call. If the product must shrink, documents are the largest part that comes off whole.
The largest that could be traded for an operator's rule is forks: "never resume a machine from a snapshot of its memory" would save them, and their marks in every edit, but nothing could enforce it.
