# Announce each refill, so that a forgotten drain is void

2027-01-04. Replaced by [the leaver's own claim](edits-of-the-removed.md).

Announcements were built in `f84e91c`, and [later removed](#why-announcements-went).

**The problem.** A leaver drains, loses its disk, and is refilled by a peer that has not heard. It takes writes again, and the removal strands
them. That can happen after the removal is complete, too. `TestALeaverThatWasRefilledAndTookWritesAgainIsDrainedAgain` failed in all three of its orders.

From outside, such a member cannot be told from a thief with its certificate. Only the peer that refilled it knows the difference.

| option | why not |
| --- | --- |
| the removal names the run that it drained, and checks for a later one | the member that was asked has heard of no later run, and may have finished already |
| a refilled member takes no writes until every member has said that it is not leaving | one depot away would stop every new or repaired one, for up to a week |
| the leaver drains only once all have heard that it is leaving | the shortest. But some depot is always away, so operators would learn to use `--force` |
| a drained member's edits are accepted for ever | so are those of whoever finds its old disk |
| **a refill is a roster record, and a drain that missed one is void** | chosen at first |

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

## Why announcements went

They never covered a rollback, or a refiller that was lost too, so `6b63a56` added [the leaver's own claim](edits-of-the-removed.md). That covers a refill as well.
Announcements had needed three fixes (`3bfbfb3`, `ff71104`, `7acc01b`), cost every refill of any member a record and a clock entry for good, and let a certificate
back in unasked. They also kept a copied disk `syncing` while its only peer was full (`TestACopiedDiskBecomesReadyThoughItsOnlyPeerIsFull`).

**What was given up.** An announcement warned the operator even while the leaver was off. Now the leaver must run and reach a member. Its writes could not leave it
before that anyway, but its disk could be wiped in ignorance. So the runbook, and the command, say to go by the leaver's own status. That holds after a rollback too.

Three gaps in the claim had to be closed first. Each has a story, which failed (the second in six runs of ten):

- A removed member whose store was damaged had its writes in a log set aside, and not in its clock. It claimed nothing, so no removal could be reopened. It now claims while it has such a log.
- One whose drain was older than its refill claimed nothing of what an earlier leaver had since handed to it alone. It now claims for every removed member.
- One that had only read of its removal in the roster told its operator to stop it, though no peer had said what it held.

**What removing them broke.** Seeds 650, 1134, 1874 and 3444, of 5,000, then failed: a removal never ended. A drain named edits that were lost with the leaver's disk, and the
announcement had happened to void it. Now a leaver that lacks what its drain names drains again (`TestADrainThatNamesEditsWhichWereThenLostIsMadeAgain`).

The stories of a refilled leaver now wait for `removal_incomplete`, within the usual bound, and check the same writes. A roster that holds announcements ignores them.
