# Forks6: A resumed machine that dies before it misses its peers looks like an old disk

2027-01-05. Fixed, on 2027-01-06. Found while Forks8 was being fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A machine is resumed from a snapshot of its memory, past the trails and with no sign. It takes a write, and is killed or loses power while a link looks alive: within some five rounds, or at any time if that link is to a member that lacks the first life.
Its disk said that it was in touch, so the write was taken for the first life's. It never spread, and a resync dropped it.

**Cause.** The first fix of [Forks1](bug-forks1-trail-out-of-reach.md) kept such writes, and so renamed those of every disk that was put back too. It was undone for a disk that ends while its process has a live link, since those faults are far likelier. But the two disks are alike bit for bit.

**Fix.** Nothing is inferred from links any more. The neighbours' long trails tell the two apart, and past those the member asks the operator. Forks1 has the rule, and what it costs.

`TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItLosesPowerBeforeItMissesItsPeers` and `TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItLosesPowerOnAnIsland` show it.
The simulation's `Revert` shows a machine at once that its links are dead, so the first plays the second life on silent links, and puts its disk back later.
