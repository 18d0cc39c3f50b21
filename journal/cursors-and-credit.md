# Make a link a cursor for each origin, with credit

2027-01-10. In force. **It has not yet passed on 600 real members:** see [the first run](#the-first-run-of-600).

**The problem.** [Among 600 real members](where-the-time-goes-in-3-0.md), release 3.0 stayed over 20 s behind after a split for as long as the load lasted. Offered 50,000, 75,000 and 100,000 edits a second, it applied 49,000, 37,000 and 29,000.

1. A member that was a second behind was pushed nothing and relayed nothing. Once most were behind, none got out.
2. One late origin began a replay of all, beside the live lane, so 30% of edits came twice.
3. A replay read ten edits for each that it sent.
4. Lateness was taken for a thin line, by 331 members whose lines were mostly idle.

Our tests missed it because they stopped the load at the heal.

## Small changes did not cure it

These are 140 modelled members, 70 s after a split that outlasted their logs.

| | the median member is behind by | all are live after |
| --- | --- | --- |
| 3.0 | 2.3 to 2.8 s | never |
| only a log that is read by origin | 2.3 s | never |
| only no thin line by lateness | 2.4 s | never |
| only repairing the origins that have stalled | 18 s | never |
| only always relaying | 25 s | never |
| always relaying, no thin line by lateness, and that log | 0.3 s | 63 s |

Under four times the load, always relaying alone raised goodput from 1.8 to 3.05 loads, but 22% of edits came twice. No trial passed both the split and the overload on real processes.

## The design

[The protocol](../docs/protocol.md#spreading) has the rules. A link has one lane, which is a cursor for each origin. Repair moves a cursor, and a spool is fed by the same cursors. The catch-up lane, its shares and grants, and the joining and catching-up phases are gone. The code did not shrink: it is about 400 lines longer, without the translation for 3.0.

| option for credit | |
| --- | --- |
| Stop whole links, by TCP or by a window of undelivered edits | It can deadlock, since two logs hold concurrent edits in different orders. Not built. |
| Unsubscribe from an origin that is parked | It needs no new message, but the sockets' buffers overrun the parking. Not built. |
| Stop each origin at four times the link's free room | Built first. It shares fairly, so quiet origins run far ahead of busy ones, and each then needs its own pass over the log. It failed among 600. |
| **A window on what is unread, and a stop for parked origins together** | Chosen. A link's origins stay in one place in the log. |

## What each later change gained

Each is one run of the model, of 60 to 140 members, with the changes above it.

| change | before | after |
| --- | --- | --- |
| A source with a queue sends its last before the next begins. Edits twice, under overload | 8.7% | 3.7% |
| That also on a full core, and no repricing while most neighbours are behind | 4.2% | 2.3% |
| A source that a hedge has overtaken is told at once, and hedges have a larger burst. p99 as a group returns | 446 ms | 240 ms |
| A backlog's pace covers what its members made meanwhile. The same p99, with later code | 413 ms | 284 ms |
| A parked origin does not move, and takes its debt to a new source. Edits dropped in the worst sampled second | 14,000 | 0 |
| A member calls the author of a few lost origins. Second state deltas among 140, with logs of 10 s | 39 | 16 |
| That call is admitted beyond the limit on bridges. The same, with logs of 20 s | 1 | 0 |
| The origin that all others wait for has a reserve, and not one batch. Live again, with one seed | never | 48 s |

A random schedule with 42 kB of parking missed the bound in one play of twelve or more, since each link's least room overfilled that. Such a member now takes dropped edits from one link, in its log's order. None of 48 plays then failed.

## Wrong guesses

- **That a long split needs no state delta,** since each origin's own log holds its edits. They can be relayed, but a relay sends only what it has delivered, so every dependency costs some hops again. The fleet replayed at about the speed of the load, and was still 25 s behind after 68 s. Only small gaps are awaited now.
- **That one state delta ends it.** Members install different snapshots, so each log has a hole that a neighbour needs. Taking a second at once made 732 among 140 members.
- **That holding a late origin at its source** would save the last members. It cut the changes of source by a sixth, and saved none.
- **That reading by origin costs what is sent.** The model charged that, and the log did not yet give it.

## The model's results

100 members at 25,000 edits a second, with one modelled edit for 25, and the load on throughout. These runs had the first kind of credit. The knee is at about 65,000.

| offered for 16 s | applied | twice | the median member then lacks | all live after | applied if saves cost nothing |
| --- | --- | --- | --- | --- | --- |
| 80,000 | 67,900 | 1.0% | 218,000 | 15 s | 73,100, of 90,000 |
| 140,000 | 63,200 | 1.8% | 1,259,000 | 57 s | 74,600, of 150,000 |
| 280,000 | 48,300 | 0.7% | 3,497,000 | 185 s | 74,700, of 300,000 |

So twice the knee keeps 0.93 of the best, and **four times keeps 0.71, where 0.9 was the aim.** The loss is the core that the members' own saves take, which come first by design.
The median member's spare capacity needs 5, 29 and 81 s for those backlogs, so recovery takes 2 to 3 times that. The slowest machine sets it.

Seconds until every member is under a second behind, with one seed for each cell. Troubles last 12 s, and the split 44 s. Logs hold 500,000 edits, so a split needs state deltas, and a few members need one after a surge.

| | alone | a third down | all restart | delays doubled | five slow relays | a split |
| --- | --- | --- | --- | --- | --- | --- |
| four times the load | 55 | 46 | 73 | 83 | 65 | 67 |
| a third down | 9 | | 12 | 15 | 12 | 54 |
| all restart | 4 | | | 4 | 12 | 39 |
| delays doubled | 0 | | | | 16 | 39 |
| five slow relays | 5 | | | | | 37 |
| a split | 42 | | | | | |

No run stayed behind, and no member took its line for thin. A split of 50 s among 140 took 40 and 48 s, of which the state deltas were 22.

Among 140 members, unscaled, the others' p99 was 244, 234 and 250 ms with three seeds. Beside a member with a tenth of a core it was 244, 206 and 207.

## The first run of 600

It had the first kind of credit, and a log that was scanned for each cursor. Hosts took about a fifth of each core. These are three members of one machine.

| offered | applied |
| --- | --- |
| 50,000 | 46,000 to 50,000 |
| 75,000 | 19,000 to 33,000 |
| 100,000 | 15,000 to 24,000 |
| 25,000 again, for 110 s | 20,000 to 35,000, and the lag still grew |

Even at 25,000, a member with half of a core fell behind without bound, and after a cut of 92 s the last took 228 s, where 3.0 took 42.

**It collapsed.** While it tried to recover, sending took half of the core, a third in all went on reading the log's files, and delivery had 12%. One member passed 83 million entries in two minutes.
The split that followed began 150 s behind. Its state deltas were starved by those scans, and each was followed by another.

Three things were changed here afterwards, beside the log's own index by origin: a link's origins stay together, overtaken origins do not move while most neighbours are behind, and a link that reads files takes its turns with long calls, so delivery keeps its share.
The model's two tests still pass. **Their gain is not measured.** The model has no cost for a scan, and 64 real members on one machine had not shown the collapse. They had 0.8% of edits twice, and kept 76% of their best goodput, on cores that other work filled.

## What is left

- The run of 600 must be repeated.
- A member's own new edits wait behind the old ones that the same link is sending.
- A member that falls off every neighbour's log, in even one origin, needs a whole state delta.
- On link 3 there is no credit, so a cluster at level 3 has only part of this. A split there brought 27% of edits twice, among 12 members.

## Details as of 4.0

[The protocol](../docs/protocol.md) leaves these out.

The subscriber divides its parking among its links, and acknowledges edits as it delivers them.
A link stops while half of its room is unread. Once the room is full, the origins that are parked (R3) stop, and the others keep a small reserve, so credit cannot deadlock.

In a replay, if an origin stands still for a round, or its source's log lacks it, its cursor *moves* to a neighbour that is ahead, until it has what that one had. A source with a queue first sends its last.
