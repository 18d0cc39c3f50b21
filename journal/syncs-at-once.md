# Run a state delta's syncs at once, and call again every two rounds

2027-01-09. In force.

**The problem.** Five members that were all apart need up to four state deltas in turn, and with syncs of an eighth of a round they [missed the bound of 20 rounds](bugs/bug-bound1-state-deltas-in-turn.md).
A trace of that story showed six and a half rounds before the first link, ten for each state delta, and over half a round for each refusal by a busy sender.

## What changed

Most of those syncs needed no order among themselves. A `disk.Group` writes several files in a fixed order, syncs them all at once, and only then renames any. A file system commits such syncs together.

| step | syncs in a row: before | after |
| --- | --- | --- |
| a manifest | 5 | 2 |
| a flush of up to 1 MiB, with two tables | 7 | 2 |
| a snapshot, beyond its flush | 8 | 2 |
| a state delta's terms | 3 | 1 |
| the making and removal of its spool | 8 | 0 |
| each chunk | 5 | 2 |
| an install, with its clearing up | 21 | 7 |
| a new segment of the log | 3 | 2 |

- Both copies of a manifest are now renamed before one sync. A crash may keep either alone, which a start already allowed for.
- An install flushes ahead of the write lock only if over 256 KiB are unflushed. A smaller flush is all syncs, which the flush under the lock repeats.
- A call that has not connected is tried afresh every two rounds, as it was at the default round. With rounds of 100 ms it waited for the last try's half second.
- A sender's two places are held only until the last part has been sent, and not through the asker's install.

| build | rounds in the story |
| --- | --- |
| before | over 20 in every run |
| syncs at once | 17.2 to 20.0 in 15 runs, and over 20 in 5 |
| and the calls and the sender's places | 12.8 to 16.5 in 60 runs |

## Not built

- **Small state deltas in memory,** which the bug's entry proposed. It is a second path through the install, and saves about ten more syncs.
- **Several state deltas at once.** Each is joined with the records that the asker holds (R7). Of two that were joined with the same records, one could add a version that the other's sender has removed.
- **A better choice of sender.** Five members need at least three in turn, and the present choice takes three or four.
