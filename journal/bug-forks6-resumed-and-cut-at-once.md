# Forks6: A resumed machine that dies before it misses its peers looks like an old disk

2027-01-05. Open.

**How it shows.** A machine is resumed from a snapshot of its memory, past the trails and with no sign. It takes a write, and is killed or loses power within some five rounds, before its links have ended or fallen quiet.
Its disk says that it was in touch, so the write is taken for the first life's. The member logs that. The write never spreads, and a resync drops it.

The five rounds are no limit on an island, where the second life has a live link to a member that lacks the first. If the machine restarts, and meets the rest before it has that link again, its touch or that member's receipt speaks for the writes.
`TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItLosesPowerOnAnIsland` shows it, and is expected to fail.

**Cause.** [Forks1](bug-forks1-trail-out-of-reach.md) kept such writes. But it also renamed the last writes of every disk that was put back past the trails, or had lost its end and stayed off for that long, so that deleted values came back and increments counted twice.
Those faults are far likelier, so that fix was undone for a disk that ends while its process has a live link. `standing.json` says so, and is written only when that changes, and at a clean stop.
`TestAnImageOfALinkedMemberBringsNothingBackPastTheTrails`, `TestAnImageOfACutOffMemberBringsBackNothingThatWasConfirmed` and `TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItsLinksOnlyFellSilent` show both sides.

**Why it cannot be closed.** The two disks are alike bit for bit, as Forks1 argues. They would differ only if every write waited for a peer's answer before it was acknowledged, or else for a record that none had come.
A receipt in every round was weighed too. At 40 writes a second every image would still have some in doubt.

The simulation's `Revert` shows a machine at once that its links are dead, so the story plays the second life on silent links first, and puts its disk back later.
`TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItLosesPowerBeforeItMissesItsPeers` is expected to fail.
