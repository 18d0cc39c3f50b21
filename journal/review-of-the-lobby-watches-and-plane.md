# Review the lobby, watches, remakings, indexes and the plane

2027-01-08. In force.

A model that wrote none of this code read it, and tried to break it. It found no loss of data. All ran on three shared cores.

## What was wrong

**Many watches could fill the memory.** Each read up to 1 MiB of changes before it asked for room. That was safe with 256 watches, and is not with 5,120.
A one-core member with `--memory 1GiB` had 5,000 watches of one prefix, and took one batch of 32 values of 30 kB. Each row is one run.

| | peak resident | streams ended |
| --- | --- | --- |
| before | 2.19 GB | 4,754 |
| 128 watches read and send at once, and prefixes take turns | 0.84 GB | 0 |

A turn covers the send as well as the read, or the streams would still end for want of room. It lapses after a second of sending, so stuck clients cannot keep it.

**An index kept a remaking that had been emptied,** by a full resync, by a repair, or by its home's edit. A count then included a deleted document, for good.
[The other review](review-of-the-log-store-and-pulls.md) found the same three cases, and its fix was kept.

**A needless remaking showed while its receipt was damaged.** Reads, scans and queries now refuse a key with a live remaking whose receipt or note is in a hole.
Holding the batch back was not built, since a repair waits for the edits that the peer's copy has. Two tests had compared an index with a scan at that moment, and now demand the refusal.

**A group's backlog lost its pace when links returned one by one.** [That had been seen](after-a-cut.md), and not traced. It should take four rounds, and took about one in three of eight orders.

- A peer that had installed a state delta reported a gap. The replay for that, on a second link, outran the backlog. With that cured the three took 2.2, 4.1 and 1.9 rounds.
- A late link found its peer live again, asked for that peer's edits alone, stopped short, and left the rest to the live lane. Now it also takes the members for which the peer is far ahead.
  All eight then took 4.1 to 4.4 rounds. That run also had the commit "protocol: wait for a backlog by another route only while it is coming", which by itself left one of two orders at 1.1.

**The simulated fleet never said how many bytes a member had received.** So any member that fell behind took its line for thin. When 24 of 60 members returned with 66 s of edits, five kept to one outlet, and never caught up.
Real members were never affected, but earlier simulated figures for overload and long cuts may be. All are now level within 38 to 44 s, in three seeds.
Two guesses that blamed the protocol gained nothing: forgetting sources' failures, and ignoring the delay of a peer that serves others.

## What held

- 15,600 connections with pipelined, chunked, unread, expecting and HTTP/1.0 requests, a third over TLS, some leaving early, under the race detector. Each got only its own answers. Of 250 stops under such a load, the longest took 0.11 s.
- A real member was stopped seven times and killed three, under 45 writers and 21 watches. Two thirds came through nginx, by HTTP/1.0 or pooled connections. None of 22,694 writes was lost, and every watch's mirror equalled a scan.
  One stop took its whole 5 s. A watcher that was not reading is the likely cause, but that was not traced.
- Five indexes were added, for one run, to 120 histories of salvages and 40 of edges with lost disks. Every answer equalled a scan's.
- In 12 seeds, 57 members were split, and one side's roster fell to 56. A third could not be called, one had a thin line, and the links returned one by one. They agreed by the time that the last was back.
- Reading found nothing in `fanout`, the scheduler, `transfer` or the salvage's stages.

## What was left

- While those 24 members return, live edits have a p99 of 10 s, and a fifth of all edits come twice.
- A read that races the end of a receipt's repair could still show a needless remaking, in the moment before that is emptied. A test then showed it, and 86fb6039 refuses the key until it has been emptied.
- Taking in a state delta was once promised three quarters of a full core. That test went with `ChargeIntake`, and the test of `Scheduler.Copy` asks for a quarter.
