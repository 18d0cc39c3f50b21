# Carry packed batches on links, with a codebook that spreads as they do

2027-01-10. In force.

**The problem.** Among [600 members](where-the-time-goes-with-cursors.md) an edit took 21 µs. These are the shares of the links in the main job's profiles, of six members.

| | % of a member's time |
| --- | --- |
| coding frames; decoding them; packing for the log | 3.5; 2.8; 2.9 |
| writing sockets, with TLS | 4.4 |
| reading them, of which timers and deadlines | 5.3, of which 1.7 |
| the writers' waits, and Go's scheduler | 4.1 |
| passing over the log | 4.1 |
| the protocol: messages, rounds and orders | 5.5 |

So the links are a third of an edit, and no part is large. Nearly all of it is cache misses, since each link runs for some microseconds in every 23 ms.

## The form

[Package packing](../internal/replication/packing/packing.go) has the specification. A link carries [packed batches](packed-batches.md), the neighbour unpacks each once, and its log and its other links copy the bytes.

**One frame does not serve many links,** as we had planned. A copy costs a link less than finding the links that want the same edits would, and each is encrypted by itself in any case.
An own batch is packed once for all links. A batch of large values goes plain, and is not copied.

## The codebook

Copying needs all members to pack with the same codebook.

| option | |
| --- | --- |
| A record under a reserved key | Planned. It needs a chosen author, a level, and rules for salvage, edges and erasure, since a codebook holds authors' names and the patterns of keys. Not built. |
| One for each origin | A link would hold hundreds, and a log's block has one. Not built. |
| **Editions that spread on links** | Chosen. Nothing is stored, so a start, a split and an upgrade need no rule. |

Each member learns from about 128 KiB of batches a round. When an extension would have paid, it makes the next edition with a chance that leaves about two in the whole cluster each round. The highest edition wins.
One is renewed every ten minutes, which drops what nobody writes. A link is sent only its member's current one, once it has carried twice that size since the last. So a quiet or thin link is spared most. A batch whose codebook the link lacks is packed again.

**A bulk load cannot wait for that.** Its first batches took 23 bytes an edit beside their values, where frames took 3, and a story of two slow replays missed its bound. A member now extends at once for a batch of its own, which gives 6.

### Old codebooks never died out

At first a link was sent any codebook that enough of its batches came with, so that replays could copy too. That passed a test of eight members. **Among 600 an edit took 144 bytes, where frames had taken 52.** Reading codebooks and packing again took 9% of a member's time.

A batch whose codebook a link lacked was packed with the link's newest, which might be any. The neighbour relayed it so, and sent that codebook on. Small ones, which are the early and poor ones, qualified soonest, and crowded the current one out of the four slots.

`TestARelayingFleetOfManyOriginsSettlesOnShortEdits` has 36 members and 600 origins. An edit took 45 and 49 bytes there, and now takes 34, where one good codebook gives 33. Among 144 it took 35. **The cure has run on [50 real members](what-links-still-cost.md#the-codebooks-on-real-processes), and not on 600.**

## One timer for all links

Each reader had a deadline for each beat, and each writer two timers for each linger. All now wait for one shared alarm, which wakes the readers first. A write's deadline moves only in steps.
One goroutine for all links was not built. A write that blocks needs a goroutine of its own all the same, and what is left to gain is under 3%.

## What they gained

These are shares of profiles, each pair side by side.

    depot-lab bench feed --members 29 --frames 1200 --outlets 27 --own-rate 42 --serve=--linger=23ms --records 300000 --memory 256MiB --settle 0

| % of a member's time | before | after |
| --- | --- | --- |
| packed batches, with `--documents`: making frames, reading them, and the log | 18.7 | 12.4 |
| one timer: the writers but for their sending, and gathering but for its reads | 4.3 | 1.4 |

**Neither gain shows in the whole.** The machine had three times as much work as cores, and one program took from 15 to 22 µs an edit within minutes. Pairs gave 22.7 and 22.4, 21.4 and 20.8, and 21.6 and 21.9 µs for packed batches, and 14.9 and 14.9 for the timer.
An edit takes 5 to 7 bytes more: 79 against 74, with documents.

**What stands in the way of 10 µs.** A frame still costs a write, a read and a visit to a cold link at each end, 1,200 times a second. That is about half of what the links now take.
Fewer frames would [add delay](a-slow-member-keeps-up.md#shorter-lingers-do-not-pay). A replay still unpacks each batch that it copies, for its hash and its size.

## A bug that it showed

With frames a twentieth longer, a slow line was reset before its first frame had crossed. No message had then shown its delay, so the members beyond it dated `Depot-Behind` 6 s too late. A summary that is overdue now counts as lateness.
