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
| and the calls and the sender's places | 12.8 to 16.5 in 60 runs, and at most 18.0 in 974 more |

## Recorded runs

Each is `depot-lab record --faults all --duration 3m`, on four cores of a machine of 32 whose load was 25 to 65, with a build that printed each round. Every run since the change is listed.

| seed | links | `--memory` | most rounds beyond the transfer | verdict |
| --- | --- | --- | --- | --- |
| 577087042 | 0 ms | 128 MiB | 0 | **fail:** an edge's writes stayed beside its later ones, after writes in doubt were set aside |
| 724430825 | 0 ms | 16 MiB | 4 | pass |
| 742875314 | 2 ms | 16 MiB | 5 | pass |
| 882470096 | 0 ms | 128 MiB | 2 | **fail:** a 428, and an edge's `$min` after a give-up, which was not traced |
| 903063257 | 15 ms | 16 MiB | 7 | pass |
| 23420182, which had taken 60 and 90 | 15 ms | 16 MiB | 8 | pass |
| 114393495 | 15 ms | 128 MiB | 3 | pass |
| 650852734 | 15 ms | 128 MiB | 25 | **fail,** by the rig's relay |
| the same, with the relay mended | 15 ms | 128 MiB | 5 | pass |
| 77770505 | 0 ms | 128 MiB | 0 | pass |
| 614456024 | 15 ms | 16 MiB | 2 | **fail:** an edge left out siblings while no member could decode them |

Five shorter runs chose their faults to be hard on the bound, and passed. The worst took 14 rounds after `stock`, and 17 with the relay as it was.
One run of the old build, on seed 403743689, passed too. So these runs show no miss, but only the story measures the gain.

**The relay.** The judge prices a transfer at 64 KiB in 15 ms. In three refills of six, every second read by the rig's relay was short, since its socket held under two. Those took 14.4 to 15.1 s in place of 12.4, with the relay asleep for 98% of it.
With a larger socket, all seven refills took 12.4 s. The judge's limits are as they were.

**The 428** was at a member whose log had lost an edit. A peer that was restored from that member's own stranded backup then held more of its edits, which it cannot tell from a resume. So it refused its earlier contexts, as in W24.

**What is left.** After `stock` the four cores are full. Over a quarter of the time goes to folding the document's 20,000 sums, for scans, watches, indexes and the sweep for conflicts, and a fifth to the collector. A state delta then takes 7 to 15 rounds, of which little is its own work.

## Not built

- **Small state deltas in memory,** which the bug's entry proposed. It is a second path through the install, and saves about ten more syncs.
- **Several state deltas at once.** Each is joined with the records that the asker holds (R7). Of two that were joined with the same records, one could add a version that the other's sender has removed.
- **A better choice of sender.** Five members need at least three in turn, and the present choice takes three or four.
