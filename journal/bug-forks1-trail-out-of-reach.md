# Forks1: A fork is missed or misplaced if no member in reach has its trail

2027-01-05. Open.

Trails are now filled from the log and from the neighbours, and a member waits for that before it trusts a peer ([C13](bug-c13-hashes-and-trails.md)). But a part may be on no disk in reach: its only holder's was damaged after the log had dropped those edits,
or a state delta's sender was lost before the rest had been fetched. A resumed machine that has since restarted then looks like an old disk, as it does past the horizon. Its new writes never spread, replicas differ under equal clocks, and it logs that it could not compare them.
If the fork is found all the same, it may be put too early, so that writes from before it show twice or again, and a counter counts them twice.

`TestAForkIsFoundThoughNoMemberInReachHasItsTrail` shows the first. `TestSchedulesOfTroubledReverts` meets one or the other at seeds 1064, 1936, 3120 and 3458, of some 3,000 that were tried.

**What was tried.** Refilling from the log, asking the records about each batch, and looking for a head on a renamed branch under both names each cured some seeds, and are in. Waiting for every member would keep a connected set from converging, and would never end where the only copy is gone.
Renaming whatever cannot be compared brings back deleted records after every old disk. A pass over the records for the hashes of the origin's surviving versions would settle more cases, and was not built.
