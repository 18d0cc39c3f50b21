# Drop the spent sums of origins that have ended

2027-01-10. In force.

**The problem.** A deleted document kept about 90 bytes for good if it had had a counter ([Guide1](bugs/bug-guide1-deleted-counters.md)). [A model](keep-spent-sums.md) had found one exact cure, for origins that stop cleanly, which release 3.0 could not stand beside.

**The decision** (R36). A clean stop already ended an origin with an edit, when contexts needed that, and clocks and retirements already carry the fact. So nothing new is stored or sent.
At level 4 a compaction drops, from a settled record, each spent sum of an origin whose end is stable. A clean stop now ends every origin that has made a sum.

A replica that has an origin's end has had all its sums, so a table that lacks one has dropped it. Five places put two tables together, and each needed that:

| place | without it |
| --- | --- |
| a state delta, to a member that has only the sum | the deleted count stays there |
| a state delta, from such a member | it comes back everywhere |
| the join of copies in a repair | either of those |
| a salvage, in both directions | it enters the count again, or misses the delete |
| a salvage's edit from an expired member, which carries the sum | it comes back at just the members that have compacted |

The rule applies only to ended origins, so every other history merges as it did. The slow model plays it with the real merge operator, and ends most origins cleanly in a third of its histories.
It at once found that a view's list of increments names spent ones, and so now differs between replicas. Only an import reads that list, and it falls back on the clock.

Review found one more reader. A context with no room for its sums has a digest of them, which a drop would have changed. It now has a second, without the spent ones, and a write may match either.

**A later fix.** An asker that learns of a drop keeps its own, older sum under an offset. As a sender it then seemed not to have dropped that sum, so a third member's later one counted again. It took two expired members, and a change to the slow model's steps turned it up. A sender that covers a sum of an ended origin, and has only an older one, now counts as having dropped it.

## A member that keeps running

| option | why not |
| --- | --- |
| End the origin daily | Each end adds a sum to every live counter that the member goes on changing. One that 600 depots share would pass the limit of 200,000 within a year |
| The running origin releases each spent sum by an edit | It needs no end, but costs an edit for each sum. Every first increment must then carry an offset, against older contexts. And it frees nothing that a crash has overtaken |
| The new origin takes over the live sums | That is [a fold](undo-folding.md) |
| **End it once hundreds of its sums are spent** | Chosen |

The origin ends once 256 of its sums have been given offsets and it is 30 days old. If those are a sixteenth of the store it ends sooner, after a wait that doubles each time. A member whose counters are never deleted never ends its origin for this.

A [pass](purging.md) is due once the offsets, or another origin's end, are stable. It does not rest first if an eighth of the store is spent sums.

**What is left.** The sums of crashed starts and of edges stay ([Guide1b](bugs/bug-guide1b-counters-of-crashed-starts.md)). A live counter still keeps a sum for each start ([Audit6](bugs/bug-audit6-a-counter-keeps-a-sum-for-each-start.md)), but a set now frees them.
An edge keeps a deleted counter until it next compares its records with a parent that has dropped it.
