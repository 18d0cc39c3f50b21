# A leaver that forgets its drain

**The problem.** A leaver drains, loses its disk, and is refilled by a peer that has not heard. It takes writes again, and the removal strands
them. That can happen after the removal is complete, too. `TestALeaverThatWasRefilledAndTookWritesAgainIsDrainedAgain` failed in all three of its orders.

From outside, such a member cannot be told from a thief with its certificate. Only the peer that refilled it knows the difference.

| option | why not |
| --- | --- |
| the removal names the run that it drained, and checks for a later one | the member that was asked has heard of no later run, and may have finished already |
| a refilled member takes no writes until every member has said that it is not leaving | one depot away would stop every new or repaired one, for up to a week |
| the leaver drains only once all have heard that it is leaving | the shortest. But some depot is always away, so operators would learn to use `--force` |
| a drained member's edits are accepted for ever | so are those of whoever finds its old disk |
| **a refill is a roster record, and a drain that missed one is void** | chosen |

The record must be at a peer before the member answers, or a cut just after the refill would hide it. That costs up to a round more of
`syncing`, one small record and one clock entry for each refill. It has an origin of its own, so a peer's clock shows that it has it, and no frame changed.
An old disk whose only peer has a full disk now waits for it.

**What the first sketch got wrong.** The member that removed the leaver may meet it before the record has spread, and refuses it. A refused member
used to fall silent for good, and the reopened removal would then have waited for ever. So the refusal now says which of its edits are held.

**Nobody finishes a reopened removal unasked.** A certificate that is accepted again is something an operator should hear of, so it is a condition.
A forced removal has a record of its own, which nothing reopens or overwrites.

**Left.** A disk that answers with no peer announces nothing, and [needs an operator](edits-of-the-removed.md). An older binary ignores the record, and keeps the member removed.

## What random schedules found

`TestSchedulesOfSalvageAndRemovals` is new. With the announcement switched off, 16 of 200 seeds failed; with copies neither widened nor swept, about half of the salvage seeds.
On the real code two seeds failed, in about 3,400, and **at first the test was changed for both.** That was wrong, and [has been undone](edits-of-the-removed.md).
