# Keep large gaps out of a small log, and stay with a starved sender

2027-01-08. In force.

**The problem.** Three of four runs of `depot-lab record --faults all` [missed the bound of 20 rounds](check-of-the-speed-work.md#the-missed-bound), and [a starved run took 414](backlogs-once.md#two-slow-agreements).
We traced both with a scratch build that prints each subscription, each state delta and each round's gain.

## A small log

A log of 16 KiB has segments of 1 KiB, and each costs four syncs. Members took 100 to 350 edits a round through it, while a state delta brought 8,000 in about ten rounds.

| cause | cure |
| --- | --- |
| A returning member's 8,000 offline edits were replayed, since its log keeps unsent edits past the limit | A gap that would fill the asker's log twice comes as a state delta. If two of a peer's fail, it is replayed after all |
| Members that were taking some other state delta got those edits in their spools, and drained them for 55 rounds | A drain stops if the rest exceeds the log, and would take longer than the transfer and the drain have so far |
| Unstable own edits left the window 2 KiB. So the store was flushed for every dozen edits, and most replays of 100 edits, and spools' feeds, found nothing. Each state delta ended too late for a replay, and led to another | The window keeps three eighths of a small log, up to 8 KiB. A log of 64 KiB or more is as it was |
| Members asked idle peers that had half the gap, and so took three state deltas in turn | A state delta of up to 25,000 edits is asked of the sound peer that has most. Its gain was not measured alone |

With the first two cures alone, runs still took 29 and 49 rounds. In the second, members made edits until about five rounds before they were level, though the clients had stopped.
We infer that edges were emptying their outboxes through those logs. **The recorder counts from the end of its clients, and not of the edges' pushes,** so it is stricter there than the promise.

The first drain judged its pace only after 256 batches, which could take 15 rounds. Its story caught that.

A fixed limit on the spool was rejected. On a line that barely carries the stream, it would throw away edits that had taken minutes to come, again and again.

## Starved senders

A probe asks another peer for padding. That measures its line, and not how soon it could take a snapshot, so a starved peer always won, and then did no better.
A hung sender's allowance doubled only when the same one hung twice, which among many peers is late.

- Once a sender has been left, the next probe also goes to the present sender, as a control. If that passes too, the sender is kept for sixteen times what the earlier ones cost.
- The same holds for a sender that has just made its offer after a long snapshot, for four times that wait.
- Each hang after a change of sender doubles the allowance.

| rounds for a resync, on fake time | with one sender | among eight: before | after |
| --- | --- | --- | --- |
| all seem slow | 22 | 98 | 32 |
| all seem hung | 85 | 601 | 207 |

**The price.** A second sender on a slow line is left after 14 rounds, not 10. A second with a slow disk is borne for about 160, and a third that hangs for 60, not 30.
Overload stays outside the bound (W15): rounds are wall time, and on a seventh of a core one undisturbed resync took 50.

## Every run

**The recorder could still miss the bound,** until [syncs ran at once](syncs-at-once.md). In each miss of this table since the fourth cure, members were still making edits within a round of being level. [A miss with no such writes](bugs/bug-bound1-state-deltas-in-turn.md) remained too.
The runs had four cores of a machine of 32, and the tracing build. Those marked * also had a rest of 25 ms between removals of segments, which slows a small log.

| cures | faults | seed | machine's load | most rounds beyond the transfer | verdict |
| --- | --- | --- | --- | --- | --- |
| none | `all`, 90 s | 891990115 | 18 | 56 | **fail** |
| two | `all`, 3 min | 891990115 | 30 | 28 | **fail** |
| two | the same | 403743689 | | 48 | **fail** |
| three | the same | 891990115 | 29 | 5 | pass |
| three | the same | 403743689 | 23 | 50, and 42, both after `stock` | **missed;** the judge was stopped |
| three | the same | 891790635 | 41 | 7 | stopped after a minute |
| three | `stock,edgepower`, with stacks sampled | 403743689 | 41 | 33 | **missed;** stopped |
| four* | `plain,expire,resync`, on a seventh of a core | 794320880 | 52 | 10, where no cure gave 85 | pass, but that survey had no resync |
| four* | `all`, 3 min | 891790635 | 43 | 19 | **fail:** an edge showed a replaced write while lost ones were made again |
| four* | the same | 932938290 | 33 | 2 | **fail:** values came back after a restored edge was unblocked |
| four* | the same | 403743689 | 35 | 24 | **fail** |
| four* | the sixteen that [took 21 rounds](check-of-the-speed-work.md#the-runs) | 224627910 | | 0 | pass |
| four* | `all`, 3 min | 23420182 | 118 | 90 | **fail** |
| four | the same | 455675002 | 139 | 5, apart from a survey that needed an operator | pass |

## A second look

We took Go's execution trace and a profile at every member while the recorder waited, and printed the members' counts of edits. **One cause is cured, and the recorder still misses the bound.**

### Edges' outboxes

In a miss of 32 rounds, a home made about 700 edits for edges, until the last round.

- **Its push waited for the roster under the write lock,** which a load of the roster needs too. Each wait timed out after a round. So after a state delta or a revocation the member did nothing for four rounds, at the default settings too.
  The push now lets go of the lock first. `TestAChangeOfTheRosterDuringAPushHoldsUpNoWrite` took four rounds, and now takes under one.
- It waited 11 rounds for room in its log. Larger segments would help, as below. We rejected them: no log of 64 KiB or more gains, each size fails three or four tests of the log, and a run with 4 KiB still took 21 rounds.

| least segment | 1 KiB | 2 KiB | 3 KiB | 4 KiB |
| --- | --- | --- | --- | --- |
| rounds for 700 writes, on fake time with syncs of 2 ms; the worst of three | 11.2 | 6.5 | 5.2 | 4.0 |

The recorder's check stays as it is, since one miss had no such writes.

### After `stock`

Nothing is quadratic, and a state delta hardly rests. The four cores are full: scans, the sweep for conflicts and the scrub run beside it, and each walk folds the 20,000 sums again.
With `--memory 16MiB` the collector took about two fifths of the processor, and ran up to 40 times a second. Tracing adds to that, and we have no count without it.

Commit fec35efb holds the heap to no less than 48 MiB. The collector then ran under five times a second, and both failing seeds passed, once each. It is not in the release, since it would pass twice the smallest `--memory` (D22).

### The runs

`all` now has `role` and `schema`, so a seed does not repeat its run above. Timing also changes which faults a seed meets. Runs marked * were traced or profiled, and runs are of three minutes unless they say otherwise.

| build | faults | seed | machine's load | most rounds beyond the transfer | verdict |
| --- | --- | --- | --- | --- | --- |
| before* | `all` | 403743689 | 24 | 32 | **fail** |
| before* | `all` | 23420182 | 24 | 14 | **fail:** a salvage did not list two given-up values |
| before* | `all`, 50 s | 891790635 | 24 | 0 | pass |
| before* | `stock,edgepower`, 70 s | 403743689 | 36 | 2 | pass |
| cured, with segments of 4 KiB* | `all` | 403743689 | 15 | 21 | **fail,** and [Label1](bugs/bug-label1-copy-bans-itself.md) |
| the same* | the earlier `all` | 403743689 | 15 | 20 | pass |
| cured* | `all` | 403743689 | 45 | 4 | **fail:** Label1, a 428, and a salvage of six folders that got `disk_full` at every member |
| cured | `stock,edgepower`, with `gctrace` | 23420182 | 44 | | did not start: that output spoilt a command's JSON |
| cured* | `stock,expire,cut,edgecut,edgepower`, 50 s | 403743689 | 14 | 0 | pass |
| cured | the same | 403743689 | 14 | 5 | pass |
| Label1 fixed too | `all` | 403743689 | 33 | 26, after `stock` | **fail** |
| the same | `all` | 23420182 | 40 | 19 | **fail:** writes in doubt stayed in an outbox |
| the same | `all` | 23420182 | | 60, after `away` | **fail;** not traced |
| the same | `all` | 363994269 | 88 | 6 | **fail:** two contexts got 428, as from before a salvage |
| fec35efb | `all` | 403743689 | 37 | 9, with no `stock` | pass |
| fec35efb | `all` | 23420182 | 37 | 16 | pass |
| fec35efb | `all` | 784701245 | 88 | 3 | **fail:** `wrong-writer` (D5), and old answers after a rollback (W10) |
| fec35efb | `all` | 375086772 | 88 | 2 | pass |

This look did not diagnose the outbox. The 428s, the full disks and `wrong-writer` are in [the check of the release](check-of-release-2-0.md#three-later-failures).
