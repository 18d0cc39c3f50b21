# Salvage makes an edit again only once every member has reported

2027-01-04. Replaced by [making the copies before the member answers](bugs/bug-k3-recovered-edits-hidden.md). Since [copies carry their originals](salvaged-copies.md), the wait only spares needless ones.

This came from the sixth and seventh [independent reviews](independent-review.md), which followed [the fifth](review-of-client-and-commands.md).

A sixth read the last thirteen product changes, up to `f567190`. **There, `--accept-stale-data` on a damaged store could still bring deleted records back,** in two ways, each shown five times of five in the simulation:
if the cluster had one founder, since the emptied store then takes its member for the whole cluster; and if the only peer in reach is another empty disk that was told to answer.
`TestAnEmptyDiskWaitsForASenderOfItsOwn` failed ten times of ten with either half of `6c910e4` undone. But it drops the case of the test it replaced in which only one sender is ever in reach; tried apart, that took at most 25 rounds of the 68 allowed.
Seen by reading, and not tried: a call may hang for five rounds and a failed replay is remembered for four, so two neighbours whose calls hang could take turns at being asked first.

## What was done about salvage

The fifth reader's fix asked whether the member had caught up with one ready peer. That is the wrong question, since any member may hold the original. A new story showed a deleted
edit made again with no flag at all: a damaged log, a peer that had been cut off, and the delete at a third member. Mending each case apart would have taken a flag for each.

One rule has taken their place. **An edit is made again only when every member has reported twice in this run and claims none of this member's edits that it lacks.** Expired and removed
members are not waited for. The count of members is kept apart from the store, which forgets all but the founders when it is emptied. Edits that fit as they are never wait.
The cost is that the others stay hidden for as long as any depot is away, up to the retention; `salvage_waits` says so. A salvage that fails now also holds up a drain.

The outside checker found, too, that `--accept-stale-data` was ignored by the start that itself found the damage. The case of one sender has its test again, `TestTwoEmptyDisksAreRefilledFromOneSender`.

## A seventh reader

A seventh read `2d5a6ee`, and showed five times of five that **a deleted record could still come back**: the original never spread, but its client deleted it at another member with the context it held.
Such an edit is now made again as a tombstone (`TestSalvageKeepsTheRemovalOfAnEditThatNeverSpread`). By reading, a removal that arrives after the copy is made still misses it; the promises now say so.
Two old reports of an absent member, at two peers, did not pass for fresh ones in the one story tried, and the salvage stories show no race under `-race`.
