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

**Left.** A disk that answers with no peer (an unnoticed rollback, `--accept-stale-data`) announces nothing. An older binary ignores the record, and keeps the member removed.

## What random schedules found

`TestSchedulesOfSalvageAndRemovals` is new. With the announcement switched off, 16 of 200 seeds failed; with copies neither widened nor swept, about half of the salvage seeds.
On the real code two seeds failed, in about 3,400, and **the test was changed for both, not the system:**

- Seed 414 of a draft: the member that had answered `removed` lost its disk before that spread. The leaver had fallen silent, so no drain could end. No write was judged lost, and
  it was so before. Letting the leaver speak would let it refill an empty disk. The test's operator now uses `--force` in that case alone, as the runbook says.
- Seed 210: the one peer that held the announcement lost its disk too, and two writes were stranded. The promises had named that already; the test now excuses it. A note signed by that
  peer, which the leaver could show to others, would close it.
