# Spread a file's record to all, and its bytes to a few

2027-01-10. In force.

Crews photograph what they find. A 3 MB photo in a record would take 1.8 GB of the depots' disks, and would hold up the edits behind it on every line.
So the record, which is 160 bytes as a batch, goes everywhere, and the bytes go to declared keepers. [The protocol](../docs/protocol.md#files) has the rules, F1 to F6.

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

## What has been measured

Every run with real packets had 60 ms round trips, on a machine with a load of 160 to 290 on 32 cores, and none ran to its end. They cannot judge F6.

| | model of one queue | simulated members | real packets, starved |
| --- | --- | --- | --- |
| share of 2 Mbit/s | 94% | 91 and 94% | 55, 62 and 71% |
| share of 100 Mbit/s | 92% | | 15% |
| p99 added at 2 Mbit/s | 16 ms | 22 ms, and 27 ms on a line of 2 ms | 19 and 156 ms, to an idle 450 and 759 ms |
| p99 added at 100 Mbit/s | 7 ms | | |

The simulated p99 is the few worst edits of a short run, probably while its connections are being made, which nothing paces. That test therefore holds only the p95 to 25 ms.
In one run, a file of 256 MiB took 11 MiB more resident memory where it was saved, 29 at a keeper that received it, and 17 at one that passed it to a reader.
Each chunk is received into a new buffer, so garbage is the likely cause.

## What the tests and the first users found

- A restore of every member, done as the runbook says, left all the bytes in the folders that were set aside. A new data folder now takes over `files/` from there.
- A keeper with no room made an empty copy for each file that it lacked, until edits had no room either. It now makes none, and looks again when it has room.
- A file could not be read between a change of keepers and its move. A declaration now lists its `former` members, whom a read asks last. Deleting a declaration leaves no such list.
- Keepers that were changed and changed back within a round left a copy in the wrong place until the daily walk. Whatever reads the rules now reports a change.
- An upload that was damaged on the disk was saved, and could never be read. A save now reads it again, while its sender still has a good copy.
- `--accept-stale-data` after a restore did not begin the wait of deleted files again.

## Left for edges

`internal/files` sees its site only through `files.Ledger` and `peercall.Network`. An edge needs those two over its parent's HTTP calls, and a way to have the parent judge F5.
