# Forks1: A fork is missed or misplaced if no member in reach has its trail

2027-01-05. Open.

Trails are now filled from the log and from the neighbours, and a member waits for that before it trusts a peer ([C13](bug-c13-hashes-and-trails.md)). But a part may be on no disk in reach: its only holder's was damaged after the log had dropped those edits,
or a state delta's sender was lost before the rest had been fetched. Until the upgrade to format 2 is finalized no neighbour can be asked, so any gap that the log cannot fill will do. A resumed machine that has since restarted then looks like an old disk, as it does past the horizon. Its new writes never spread, replicas differ under equal clocks, and it logs that it could not compare them.
If the fork is found all the same, it may be put too early, so that writes from before it show twice or again, and a counter counts them twice.
And if the machine's store is lost as well, edit recovery takes its new writes for the first life's, logs that it could not compare them, and deletes their files.

`TestAForkIsFoundThoughNoMemberInReachHasItsTrail` shows the first, `TestAForkIsPutInItsPlaceThoughItsOnlyTrailWasDamaged` the second, and `TestRecoveryKeepsAnotherLifesWriteThoughItsOnlyTrailWasDamaged` the third.

`TestSchedulesOfTroubledReverts` meets it at six seeds of some 4,500. In each a flipped bit takes the trails of the first life's only holder, whose log has dropped those edits.
Where the branches truly part was found by tracing:

| seed | they part after | what happens |
| --- | --- | --- |
| 1064 | 13 | recovery can judge none of 11 to 20, and drops them all |
| 1936 | 56 | the fork is put after 21, the last that was stable |
| 3120 | 15 | it is put after 0 |
| 3458 | 11 | the machine puts it after 0, and two other holders after 11 |
| 500160 | not traced | none of 1 to 23 can be judged, and no fork is found |
| 500624 | 32 | it is put after 15, in one run of four. The holder had asked the first life for the rest, and was stopped two seconds later |

**What was tried.** Refilling from the log, asking the records about each batch, and looking for a head on a renamed branch under both names each cured some seeds, and are in. Waiting for every member would keep a connected set from converging, and would never end where the only copy is gone.
Renaming whatever cannot be compared brings back deleted records after every old disk. A pass over the records for the hashes of the origin's surviving versions would settle more cases, and was not built.
What a search fetches is durable only with the next flush. Flushing at its end might cure seed 500624, and was not tried.
