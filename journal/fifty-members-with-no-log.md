# Three bugs that needed fifty members and no log

The long [outside check](../docs/check.md) is 50 members, rounds of 250 ms, a retention of 5 s, and a log of 16 KiB,
which holds less than a second of edits. Every gap then needs a state delta. No shorter run and no simulated schedule,
which has 11 members at most, had met all that at once. The command was the same each time:

    depot-lab check --members 50 --duration 30m --phase 1m --rate 1000 --seed 7001

| run | commit | cores, all shared with other work | what happened |
| --- | --- | --- | --- |
| 1 | `d8bc88c` | 6 | the first three healings took 52, 94 and 87 rounds, against a bound of 20; stopped, to fix it |
| 2 | `0494020` | 6, saturated | 29, 15 and 26 rounds, and then the members never agreed; 261 findings, some of the same read, of an overwritten value being shown |
| 3 | `97e2101` | 14 | 1,781,437 operations and no wrong answer; **still failing**: 2 of 30 healings took 32 and 30 rounds, against bounds of 28 and 27 |

The third run had more cores as well as the fixes. Its healings grew from 4 rounds to about 30 as the store grew, and by the end its
cores were saturated by 104,371 state deltas and over a million replays, most of which a 16 KiB log cannot answer. Rounds tick whether or not a
member gets any CPU. This is not fixed; fewer futile replays are the first thing to try. No acknowledged write was lost in the record of any run that was judged.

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
