# Keep a hot record's last read, and catch it up

2027-01-04. In force.

In this entry, to *fold* is to merge a record's stored changes.

**The problem.** An edit is stored as a change, and a read folds a record's changes. Under Zipf 0.99 the hottest record takes about 1,400 edits a second and has
dozens of siblings. Each read parsed up to 32 changes, encoded the result and parsed that, and the write that followed did it all again, since the record had changed meanwhile.
On a member that made 8,000 edits a second, reading the store rose from 10.5 to 14.4% of the core in the Zipf half of a run.

**Options.**

- **Rewrite the record sooner,** after 8 changes. That [had lost](cheaper-requests.md#wrong-guesses-and-what-is-left): rewriting cost more than it saved.
- **Keep hot records in memory, and apply each edit to them.** Not built. Every member would pay for every edit, read or not, and every path that writes would have to know.
- **Keep the last result, and catch it up when it is next read** (`b601c81`). This was chosen.

**How.** A read of the tree returns a mark: a place in the active memtable, and an epoch that any freeze, flush, compaction or ingest raises. Given a mark of the present epoch,
the tree returns only the changes after it. Given any other, it reads the whole record. So a kept result can be old but never wrong, and no write knows of it.
A result is kept if it took four entries or more, within a sixty-fourth of the store's memory. It is shared between readers, and never changed.

It also ended a waste. A long chain was reported at every read until it had been rewritten, and the rewrite's own read reported it again. It is now reported once for each 32 changes.

**Figures.** Shares of the busiest member's core by `perf`, one run each on a shared Intel machine. The second column also has the two commits that followed, on flushes and syncs.

    depot-lab bench storm-zipf --seed 1 --members 4 --skew 1.3 --duration 20s

| in the Zipf half | `e14f5eb` | about `9375fa9` |
| --- | --- | --- |
| reading the store | 14.4% | 9.1% |
| of that, folding | 4.9 | 1.0 |
| of that, reading again for the write | 2.6 | 0.5 |
| allocating | 5.5 | 4.0 |
| socket writes, which did not change | 9.8 | 9.6 |

**It is not enough.** With four members, on a core with a fifth to spare, other keys' p99 was 1.04 times normal. With sixteen, on slower cores,
[the row is still missed](results-before-version-1.md#rate-16-one-core-members-2-million-records). What Zipf still adds is in the answer and its context, which
carries up to 256 ancestors through base64, two seals, a fingerprint and a parse. Fewer would be cheaper, but would let more overwritten siblings linger, so we left that.
