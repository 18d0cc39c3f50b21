# Repair a damaged range, and not the whole store

2027-01-05. Replaced by [copies and the log](copies-and-the-log.md).

**The problem.** A member that met any damage deleted its store and asked for a full resync. That made its peer read every block, find its own bad one, and do the same.
On three real members, one flipped bit on each disk, in different records, left 0 of 50,000 records. The same run now ends with all 50,000 at each member, and no resync.

**The decision** (`e96de25`, rules R13 and R14). A block that cannot be read leaves a hole over its keys, and only those are refused. A state delta cannot fill a hole, because the clock
already covers what was lost. So the member fetches every version in the range, from a peer that covers its clock, and replaces the range in one step.
The first plan stopped delivery at the peer's clock. The repair instead remembers what is removed while it runs, so delivery never stops and the peer takes no snapshot.

## Holes that spread

The first version let any state delta carry its sender's holes. [The outside check](flipped-bits-from-outside.md) then flipped one bit at a member that was about to be cut off. Its offline edits left by state delta,
and all eight members had the hole for good: none had both those edits and the block, though seven had the block.

Backdating (`2ef231d`) mends that case. The tables above the damaged one say what has changed since, so a copy as old as the damaged table will do, and the failing run then passed.
It cannot help when the damaged table holds the unsent edits themselves. Something must then give:

| option | what it costs |
| --- | --- |
| every member takes the hole, as at first | One disk stops a range at every depot. A table that will not open can span all keys, and accepting the loss needs every member to answer. |
| every member takes the edits, and serves the range with what it has | Wrong answers: half of a batch, or a value beside the one that replaced it. Nobody knows yet that there is no good copy. This was not built. |
| **a sound member takes no holes** | The damaged member's edits wait until the operator accepts the loss. It serves them meanwhile, takes everyone else's, and has a critical condition. |

[That choice has been replaced](bugs/bug-s8-a-hole-holds-back-edits.md) by the first, as a last resort. We chose the last, and [later made it rare](spare-unsent-edits.md), since it costs time at one depot and no answer anywhere. No repair that used to happen by itself is lost: a hole that a sound member took could only be filled
from a copy that would have served the sender too. Members with holes still take each other's, or two of them would wait for each other.

Accepting a loss could have joined remnants from members that lack the edits. But a transfer that was staged earlier might then land a different record under an equal clock.
So it first invites the others to take the holes, and joins only among members that are level.

## The flush that was forgotten

Two more runs of the check, with seeds 11 and 12 on an overloaded machine, each left one member with `no_good_copy`. In the one that we traced, the damaged table was older than every unsent edit. But a store thins out the clocks of
its flushes as they age, and a long state delta had landed. The nearest clock that was left included the unsent edits, so no peer could cover it.

A store now keeps every flush's clock while they fit in 8 KiB. Among 600 busy members that is only a few flushes, so there the operator may still have to accept a loss that turns out to be none.
It takes a damaged table at a depot whose own edits have outgrown its whole log. Keeping the clock of every live table would close that gap, at the price of a much larger manifest, and was not tried.

## The layers that were merged

Seed 12 then failed again, in another way. On the overloaded machine each attempt at the repair was overtaken by a state delta. After six seconds of tiny flushes the partition was compacted whole, and nothing could be backdated.
Now only its newest tables are merged, and a merged table records which flushes it spans. The layers are given up when they outgrow four times the partition's base, or four memtables.
A state delta still makes a repair begin again.

## What the schedules found

The first schedules of rot (`117e0e7`) found ranges that were merged wrongly, a hole that woke no repair, and an entry in the trimming queue that outlived its trimming.

Once a loss had to be accepted at the damaged member, they found that one member behind NAT could not ask another. The fault was older, since
only its neighbours could ever reach such a member. Those requests are now relayed.

Six more of 3,454 schedules failed, for three reasons. A partition whose compaction waited for a repair was chosen over and over, so no other was compacted, and a table with a damaged end stopped every snapshot.
Empty state deltas counted as progress, so a sender put off naming its holes for ever. And a wide record, whose repair cannot be backdated, made accepting a loss fail at the first try.

Seed 1656 failed two runs in ten. The only member had a hole over the record of a removal, and knew of it from its second copy of the roster. A new member took the hole but not that copy, so it waited for the removed member's word, and would have let it in.
A state delta's offer now carries the copy.
