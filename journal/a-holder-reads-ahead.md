# Let no member's core set the pace of a shared state delta

2027-01-10. In force.

**The problem.** 600 members with 40 million documents were split for 80 s, with logs of 48 MiB. [Sharing](one-state-delta-for-a-side.md) worked: three snapshots served 541 of 598 followers. But none was current 100 s after the heal.
A state delta of a million documents took 74 s at a typical member, where its line needed 7, and 237 members then took a second one. The logs and six profiles showed five causes. Each is below, with what it gains by itself.
[The escrows](escrows-after-a-split.md) were a sixth. The indexes were being built again at the time, so that run made no [copies of them](a-state-delta-as-edits.md).

## A holder staged each part before it took the next

Whole subtrees installed in the same second, 84 s after the heal. A member has up to eight holders above it, and kept the pace of the slowest.
Now a holder fills its parcel as fast as the line allows, and stages from that. In `TestASlowHolderDoesNotHoldUpItsFollowers` the followers install while their holder's disk hangs.
If the parcel is lost first, the holder resumes at the part that it had staged.

## A spool was given up for a state delta that took twice as long

Of the 242 further state deltas, 213 began after the load had ended. With nothing arriving, the rule took any state delta to need ten rounds at most. So a spool that needed 25 s was dropped for one that took 50.
The estimate now adds the time of the spool's different keys, at the last state delta's pace. A sample of one key in 256 counts those, so a burst on a few keys is still dropped. With the default log, no spool is large enough to be asked.

## An index's build took as many turns as the repair

Builds had 7 to 34% of the profiled cores, and staging 3 to 30%. Both are long calls, whose time counts as spare, so a build saw no reason to give way.
On a shared core it now works for a twentieth of the time while a repair is taking turns. A repair that waits for a thin line takes none.

## A cursor read ahead only while it left out no block

A walk that seeks one key in forty leaves out a fifth of the blocks, and began again with a single block each time. It now asks the disk for what follows as long as its hops are under 32 KiB.

| µs for each seek in a table of 6 million entries, with none of it cached | before | after |
| --- | --- | --- |
| one key in 40, three runs | 7.1; 9.3; 6.9 | 4.6; 4.8; 6.1 |
| one key in 200 | 85 | 21 |

## Both ends merged records that they did not need

After each record, both the pass and the join stepped to the next, which merges it, and then sought past it. That was a tenth of the sender's time and a seventh of staging.
A table's index was also parsed three times for each block. Parsing it was two thirds of opening a table, and 0.7 s of a restart with three indexes.
