# Five faults that needed fifty members and no log

The long [outside check](../docs/check.md) is 50 members, rounds of 250 ms, a retention of 5 s, and a log of 16 KiB,
which holds less than a second of edits. Every gap then needs a state delta. No shorter run and no simulated schedule,
which has 11 members at most, had met all that at once. The command was the same each time:

    depot-lab check --members 50 --duration 30m --phase 1m --rate 1000 --seed 7001

| run | commit | cores, all shared with other work | what happened |
| --- | --- | --- | --- |
| 1 | `d8bc88c` | 6 | the first three healings took 52, 94 and 87 rounds, against a bound of 20; stopped, to fix it |
| 2 | `0494020` | 6, saturated | 29, 15 and 26 rounds, and then the members never agreed; 261 findings, some of the same read, of an overwritten value being shown |
| 3 | `97e2101` | 14 | 1,781,437 operations and no wrong answer; failed: 2 of 30 healings took 32 and 30 rounds, against bounds of 28 and 27 |
| 4 | `eff62ef` | 14 | run only to be profiled, and stopped after ten minutes |
| 5 | `cabc9b0` | 14 | **passed**: 1,860,016 operations; the slowest healing took 10 rounds |
| 6 | `33bb403` | 14 | **passed** on the new store: 1,888,266 operations; 10 rounds |
| 7 | `9c6c4f3` | 14 | interrupted after about five and a half minutes, because the code had changed; it then reported `syncing` broken: see below |
| 8 | `316ed61` | 14 | **passed**: 1,906,222 operations; 9 rounds |
| 9 | `a8c272a`, which differs only once a member is removed | 14 | passed, but with `--duration 15m`: 955,097 operations; 7 rounds |
| 10 | `1f8ca60` | 14 | **passed**: 1,894,321 operations; 9 rounds |
| 11 | `be3a367` | 14 | failed, with `--duration 18m`: [an edit left in parking](#an-edit-left-in-parking) |
| 12 | `f567190` | 14 | **passed**: 1,855,036 operations; 12 rounds |
| 13 | `9b468cb` | 14 | **passed**: 1,884,742 operations; 10 rounds |
| 14 | `1e15533` | 14 | **passed**: 1,838,778 operations; 9 rounds |
| 15 | `e1e3b1d` | 14 | **passed**: 1,832,000 operations; 10 rounds |

The third run had more cores than the second, as well as the fixes. The fourth and later were on another machine, an Intel one; on it the
unfixed code took 3 to 5 rounds in its first ten healings and the fixed code 2 to 4, and we did not let the unfixed code run to the
end there. No acknowledged write was lost in the record of any run that was judged.

The check excuses a member for `syncing` only once it has seen the resync finish, and the seventh run was interrupted at about the time of the
answers that it blamed, 331 s. We had deleted its record by then, which was a mistake, so that this is the reason is not proven. The eighth run's record fails in the same way if
it is cut at 332 s, and passes if it is cut at 335 s.

## A state delta cost more with each past restart

In the third run healings grew from 4 rounds to about 30, and we blamed the growing store. That was wrong: it ends with only 12,000 keys. A profile showed
that what grows is the *clock*, by an origin for each of thousands of restarts, and that each delta paid for it many times over.

| share of 14 cores, after ten minutes | | what changed |
| --- | --- | --- |
| TLS handshakes, mostly to ask logs that had nothing | 12.7% | just after a delta, ask the main author first, and give up on logs if it lacks its own edits |
| sorting clocks | 5.0% | sort plain numbers, and not at all where order does not matter |
| the stage's file, with three clocks in JSON, saved for every chunk | 3.3% | its terms are saved once, in binary |
| reading the stored clock to learn one position | 2.8% | read the position alone |
| a seek in the trimming queue for every origin, after each landing | 2.2% | one seek passes all that have no entry |

The last two changes were to code for Pebble, and went when [the store was replaced](own-tree.md).

Replays fell from 11 for each state delta to under 3. The members spend what they save on twice as many deltas, so the cores are still
busy under load, and healings still grow, from 3 rounds to 10. Origins are never closed, and that is what it costs.

## Deltas spread in slow waves

When everyone has edits that nobody else's log holds, each member needs about seven deltas, as in any epidemic. Each
took some 12 rounds: two to notice the gap, then a dozen calls in turn to logs that did not have it, then a delta from a
neighbour chosen by chance. Now a member asks the neighbour that is furthest ahead, tries other logs all at once, skips
them just after a delta unless the gap is tiny, and tells its neighbours the moment that it has landed one.

## A member that was alive was expired, again and again

A report's beat was the wall clock in seconds, or one more than the last. Seconds had been chosen to save a byte. With
more than one report a second the beats ran ahead of the clock, and after a restart they began again below it. The
member's neighbours put that right, but only if they still held its old report. A member further off that did hold one
ignored the new reports, passed the old one on at each change of route, and expired its author. Beats now count
milliseconds (`TestAfterARestartAMembersFirstReportIsNews`). Our first guess was a lost route.

The same could still happen if a member's wall clock was set back and it restarted together with all its neighbours. So
beats now come in blocks of 256, each starting at the wall clock or at the end of the last, whichever is higher, and that
end is kept in `standing.json` (`TestBeatsRiseAcrossRestartsThatSetTheWallClockBack`). A lease of a minute on the wall
clock was turned down without a trial: each restart would carry the beats ahead of the clock, which is all that a member
with a lost disk has to go by. What remains takes three things at once: the clock set back, the neighbours restarted, and
the disk lost or its last save missed. That costs resyncs until the clock catches up, and never an answer.

## A value was shown beside its own grandchild

A version keeps 16 ancestors, oldest first. A write over ten siblings, each with a line of its own, filled all 16 with
the oldest and left out the ten. Its context, carried to a depot that had not heard of it, then failed to remove them. They
went once the missing edit arrived, so nothing was lost, but it broke the documented rule, and one of them could be a
deleted value. Parents now have the first claim on the room, and an edit marks which of its dots are only inherited so
that other replicas choose alike (`TestAWriteRemembersItsParentsBeforeTheirAncestors`). The simulation's oracle had
excused any full line, so it could not see this.

## An edit left in parking

At `be3a367` the same seed, for 18 minutes and 1,145,791 operations, kept the five promises and **broke `syncing`** 11 times. d020 was wiped at 122.6 s and resynced, and all fifty agreed at 125.5 s.
At 125.7 s it heard that a peer held edits of its own that it lacked, and answered 503 for 0.6 s. We suspected a false alarm, or a stage that had landed late. It was neither.

The record shows a batch that d020 acknowledged at 122.61 s, behind a cut that held its bytes until 122.74 s. No member had it in the survey, and reads showed it from 128 s on. So some
member had held it, undelivered, through two quiet seconds, and let it go in the first round of new load. The batch replaced a value that was under a second old, so it could have been parked;
and with no log to speak of, that value would have come by a state delta. **Only a delivery looked at parking; a landing did not.** While an edit's author lives, repair brings it again and hides this.

A short unit test showed the same, and a landing now ends by delivering what it has freed. No log says which member held the batch, so the chain is inferred, from the record and that test.

On ten real machines `be3a367` kept every promise, with seed 914128: 93,605 operations, 4 power cuts of all ten, 4 of one, a slow disk and 2 partitions.
