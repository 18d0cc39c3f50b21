# Spread a file's record to all, and its bytes to a few

2027-01-10. In force.

Crews photograph what they find. A 3 MB photo in a record would take 1.8 GB of the depots' disks, and would hold up the edits behind it on every line.
So the record, which is 160 bytes as a batch, goes everywhere, and the bytes go to declared keepers. [The package](../internal/files/README.md) has the rules, F1 to F6.

## What we rejected

| option | why not |
| --- | --- |
| Shared hashes that any field may name | Clients, edges and expired members are in no watermark, so a reference can arrive after any wait. A known hash would also give access. |
| Reference counts and a delay, as in Garage | A state delta skips the edits that would be counted, and a cut outlasts any delay. |
| A replicated list of holders, as in git-annex | It costs 600 depots an edit for each copy, and a drop must still ask, since the list is stale. |
| An index of the copies on the disk | It can disagree with the disk after any crash. A copy's folder is its state instead, and a start reads only the two folders that are queues. |
| Keepers that pull from the author | Each would pull, and the depot's line is the thin one. The author offers the file to one keeper, and tells the next who has it. |
| A Merkle tree beside the file's SHA-256 | It hashes every byte twice. The states of the one SHA-256 at the ends of the pieces check each piece as well. |
| Files in the feed and in watches | Every existing reader would meet a third kind of edit. A batch can patch a document together with its file. |

## Yielding to edits

The design halved a transfer's rate at 10 ms of queue. In a model of one queue, that left a long line half empty after each halving.
The window now moves in proportion to its error, towards 5 ms of queue, as in FAST TCP. The receiver acknowledges each chunk, so the measure includes the kernel's buffers and any proxy.

The first run with real packets, on a starved machine, moved under 1 MB in three minutes. Random delay looked like a queue, and no smaller window could cure it. A radio does the same.
The target now rises with the measured jitter. In the model, with up to 40 ms of jitter, the share of a 2 Mbit/s line went from 2% to 86%.
A line that is both long (150 ms) and unsteady still takes minutes to fill, since the first late chunk ends the quick start.

Each peer has its own window. Several that share one thin line each add a packet or so, and reached 44 ms of queue in the model. So each member has a favourite keeper, to which most of its bytes go.

### The p99 on a thin line

The simulated test of F6 sends eight files of 1 MiB over 2 Mbit/s, and an edit every 100 ms. Its p99 was up to 28 ms more, against 25. A trace of the windows showed two causes:

- **Handshakes.** Nothing paces them, and each takes 6 to 9 ms of that line. A run had about 30: a call for each of eight files at once, and the keepers' fetches, which the author only refuses.
- **A second line.** A busy keeper sent four files to the other. That line took the first one's queue for its bare round trip, 18 ms in place of 7, and added its own.

Each row has those above it, and gives the worst p99 added in its runs.

| change | runs | round trip of 50 ms | of 2 ms | share of the line, at 50 ms |
| --- | --- | --- | --- | --- |
| before | 4 | 28 ms | 27 ms | 89% |
| all lines pause together for 15 ms, twice a second | 12 | 28 ms | 22 ms | 86% |
| a keeper leaves the author of a new file alone | 12 | 23 ms | 22 ms | 87% |
| a gentler start, and one pause a second | 12 | 24 ms | 23 ms | 87% |
| a file that takes a second of the line counts as a large one, so three move at once | 40 | 25 ms | 14 ms | 94% |
| the start is gentler only below 120 ms; a lone line does not pause; the author is left for 64 rounds | 40 | 23 ms | 14 ms | 95% |
| a window of under 16 chunks grows slowly | 60 | 20 ms | not run | 95% |

The gentler start on every line took 100 Mbit/s over 150 ms from 80% to 66% in the model, and a lone line's pauses cost it 5 points under jitter. So both were narrowed.
Two or three lines that share 2 Mbit/s still reach 20 to 46 ms in the model.

## What has been measured

Every run with real packets had 60 ms round trips, on a machine with a load of 160 to 290 on 32 cores, and none ran to its end. They cannot judge F6.

| | model of one queue | simulated members | real packets, starved |
| --- | --- | --- | --- |
| share of 2 Mbit/s | 93% | 95 to 97% | 55, 62 and 71% |
| share of 100 Mbit/s | 91% | | 15% |
| p99 added at 2 Mbit/s | 16 ms | 14 to 20 ms | 19 and 156 ms, to an idle 450 and 759 ms |
| p99 added at 100 Mbit/s | 6 ms | | |

In one run, a file of 256 MiB took 11 MiB more resident memory where it was saved, 29 at a keeper that received it, and 17 at one that passed it to a reader.
Each chunk was received into a new buffer, so garbage was the likely cause.

### On two quiet cores

Three members, the client and the shaper of packets shared two cores, and the disks were in memory. Round trips were 60 ms. Each row is one run of 15 or 20 s from a cold start.

| line | one file's share | photos' share | p99 added |
| --- | --- | --- | --- |
| 2 Mbit/s | 89% | 63% | 11 ms |
| 20 Mbit/s | 75% | 74% | 11 ms |
| 20 Mbit/s, again | 67% | 68% | 10 ms |
| 20 Mbit/s, without the gentler start and the slow growth of a small window | 62% | 68% | 9 ms |
| 100 Mbit/s | 66% | 73% | 45 ms |

The photos' share counts only whole pieces, of which a run at 2 Mbit/s has five, with up to three more under way.
Why the faster lines stay a quarter empty was not found. The queue is short at 20 Mbit/s, so the window is too small: a late core may end the quick start early. At 100 Mbit/s the two cores may be the limit. Neither guess was tested.

A call now receives into two buffers in turn. These are the most MiB that a file of 1 GiB added to a member:

| | before, in one run | after, in three |
| --- | --- | --- |
| at a keeper | 26 | 8, 10 and 11 |
| where it was saved, and later read from a keeper | 25 | 13, 14 and 12 |

The p99 of saving 3 MB was 14 to 17 ms by one `PUT`, and 23 to 26 ms by the Go client's pieces, in three runs of 150. A real disk adds its syncs.
A keeper of 200,000 files started in 445 ms after a kill, against 79 with a thousand. It listed a wagon's ten in 0.4 ms at the median against 0.5, and in 3.4 ms at the p99 against 2.1.

## What the tests and the first users found

- A restore of every member, done as the runbook says, left all the bytes in the folders that were set aside. A new data folder now takes over `files/` from there.
- A keeper with no room made an empty copy for each file that it lacked, until edits had no room either. It now makes none, and looks again when it has room.
- A file could not be read between a change of keepers and its move. A declaration now lists its `former` members, whom a read asks last. Deleting a declaration leaves no such list.
- Keepers that were changed and changed back within a round left a copy in the wrong place until the daily walk. Whatever reads the rules now reports a change.
- An upload that was damaged on the disk was saved, and could never be read. A save now reads it again, while its sender still has a good copy.
- `--accept-stale-data` after a restore did not begin the wait of deleted files again.
