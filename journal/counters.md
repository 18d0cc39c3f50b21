# Keep a counter as a running sum for each origin, and fold those by generations

2027-01-05. Replaced by [making no more folds](undo-folding.md). Running sums and offsets are as they are described here.

**The problem.** In a trial at a single depot, 200 concurrent decrements of a stock of 1,000, each a read and a write, left 949. An increment must count exactly once everywhere,
and a stocktake must replace the increments that it had seen and no others.

## Running sums

| option | outcome |
| --- | --- |
| Keep each increment as a part | It is exact, but grows with every increment for as long as the watermark stalls. Not built |
| A running sum for each origin, which a set cuts | A sum of 5, set to 100 while its origin adds 1, gives 106: the new sum brings the 5 back |
| **Running sums, and an offset for each sum that a set has seen** | That case gives 101 (R22, R23) |

Totals are added without a limit on their size, and so never wrap.

## Folding

At first that was all. Each restart is a new origin, so a counter grew without bound: 600 origins took 49 kB, and a context 22 kB. A set left 11 kB of offsets.

| option | outcome |
| --- | --- |
| Each replica folds by itself, in a compaction | A state delta removes what its sender covers and no longer holds (R7), and a local total has no dot to be sent under. Not built |
| A member's next run takes over its sum | That bounds a counter by the members, which is still 600 entries. Two runs from one backup would take the same sum twice. Not built |
| A fold is a set to the value that was read | Every stocktake that was read before it would conflict with it, and a delete would not delete. Not built |
| Refuse a context from before a fold | A context is promised to work however old it is. Not built |
| Fold what is stable | An expired depot goes on with its sum, and nothing says how much of that is in the total. Not built |
| **Seal a generation, call the roll, and fold it whole** | R27 and R28 |

Three things make it exact. A fold has whole generations and counts replaced increments too, so it is the same whoever makes it, and needs no leader. A context carries amounts,
each with its generation, so one comparison says whether an old offset is in a fold, and whether a later set has replaced that fold. And nothing is folded until every member, expired or not, has closed its sums.

The price is that an origin no longer ends a series, and a first increment is a sum like any other. So a removed counter leaves its generation and its offsets behind, where a small one used to vanish.
In return, a rename no longer asks the other branch which sums it has ended, and that message is gone.

After four increments from each of 1,200 origins that had not heard of each other, before any compression:

| | record | context |
| --- | --- | --- |
| unfolded | 54,003 B | 32,402 B |
| folded | 44 B | 39 B |
| then set, with the context from before the fold | 25,273 B | 54 B |
| folded again | 120 B | 54 B |

Twelve real members were each started five times, and added four increments in each run. A signed context had 2,664 characters before this change. Now it has 2,184 until the fold, which came 12 s after the last write, and 74 after it.
A set with a context from before the fold gave the right total at all twelve.

## What no design can do

**Forget which sums a partial set saw.** Let *n* depots each add 1, and let a set see some subset *B* of them. Later a second set comes, whose old context saw only depot *i*'s increment.
It must lower the total exactly if *i* is not in *B*. So the record tells all 2ⁿ subsets apart, and has *n* bits. Here the offsets of such a set stay until a later set has seen the whole generation.

**Count a sum that goes on after it was folded.** Two depots have added 5 and 3, and the fold is 8. One of them goes back to a snapshot of its memory, adds more, and sends a sum of 9. The total is 12 if it was the first, and 14 if
it was the second. Either the fold keeps an amount for each origin, or the sum keeps every amount that it has ever had. A fork's correction can supply the amount from the trails. Without one the field is a conflict.

## What went wrong on the way

- The first fold showed a conflict for every late sum, and a schedule of reverted machines failed on its ninth seed. So a series now says when it began, which proves most late ones to be outside the fold, and a correction places the rest.
- A seal whose origin had been retired was taken as unanimous, though it was only stable. One schedule in 300 then folded without an expired member, and showed the conflict. Retired origins now count only if they had left the clock before the roll call.
- A generation alone was taken to say whether a replaced fold had a sum. So a depot that was started on an old disk, and added to a counter which had been folded and then set, made a conflict of the right total and `null`.
  One schedule in 219,000 met that (`Counters`, seed 3145025), and again in 9 of 50 replays. Now every question of whether a fold has a series asks when that began too, and 50 of 50 replays pass.
- A context can bring a depot the offset of a sum that only a lost disk has. The fold counted the sum from that offset, and then dropped it. When the disk was put back the sum looked new, and was shown a second time, beside `null`
  (`Counters`, seed 7500017, in 22 of 30 replays). Like the two before it, this came of a fold's forgetting something about a series that could still arrive. The rule is that a fold forgets only what it can cut: it keeps an offset whose sum it lacks.
  The slow model had missed it because it let a depot lose only edits that the others would get anyway. Now its depots mislay edits until after a fold, and it fails without the fix within a few cases.
- A set's offsets were cut by the next fold, but their bytes stayed for as long as the value that was set. Collapsing now drops them.
- An offset took the clock's word that its sum was in the record. After an accepted loss it may not be, and a fold that met such a set came out one increment short, with no conflict. The independent check found that on real members.
  An origin that went on with a sum from what was left did the same with no fold at all. Now a loss ends the series in its range, and a set replaces only what is left, or is a conflict where a fold hides that.
  Doubting every offset of a folded sum in the range would have needed no clock, but would have made conflicts there for ever.

## Still open

- A depot adds to a counter while it is cut off, is backed up, and loses its disk. The counter is folded, and then the backup is put back. Nothing says how much of that sum the fold has, so the field is a conflict.
  `Counters` seed 8105243 shows 151 and `null` for 131. It was the one failure in about 750 schedules that were picked, one in 250, for having a cut, a backup, a lost disk and a restore in that order.
  The restored disk's trails say where the series stood before each edit, so a correction like a fork's could supply the amount. That is not built.
- A snapshot of memory does the same if there is no fork. The machine loses power just after the snapshot, and starts again as a new origin. The counter is folded. Then the snapshot is resumed, and goes on with its old sum.
  No peer holds a dot that it uses again, so nothing is renamed and no correction says what the fold has. `RevertedMachines` seed 6116028 shows 464 and `null` for 455, and 6063058 shows 557 and `null` for 538:
  the folds had 9 and 19 of those sums. The day's changes to folding were suspected, but both seeds fail in 10 of 10 replays at f9489c7 too. The same correction should cure it.
- Only the member that makes a set allows for a loss. So a lost increment can still be taken off a fold by a disk from before the loss, if that has the generation sealed and takes the set before it hears of the loss.
  So can one whose origin's clock was over a minute ahead of the accepting member's. A fold would have to name the losses that it came after, and an offset those that its context did.
- A series that forks after it was folded is a conflict if the counter has been set since the fold, even where its share could be worked out. The next fold would have to say which branch the replaced one had.
- Nothing is folded while a member is expired, until it returns or is removed.
- A member forgets at a restart which counters it meant to fold. They are noticed again when they are next read or changed.

## The storm

`depot-lab bench storm --documents` has 600 members increment one counter 200 times a second. It was run twice before counters were folded, on 32 cores that other benchmarks were using too, with a load average of 700 to 900.
So its latencies say nothing of counters, and it should be run again on a quiet machine.

| seed | other load | outcome |
| --- | --- | --- |
| 100940175 | 1,000 edits a second on 20,000 records | The 65 s of load took 226 s, and then a digest timed out. It has no figures |
| 813082563 | 100 edits a second on 2,000 records | The total was right for 4,036 acknowledged increments from 579 members. Nothing was lost, and the replicas were equal |

In the second, a read of the counter took 10 ms and its context was 29,902 bytes. No member had over 58 MiB resident. 84 edits failed, and one of 274 samples was not seen everywhere in time.
Other keys' p99 was 38 s over the run, and 26 s before the storm began.
