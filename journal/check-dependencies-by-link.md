# Check an edit's dependencies against what its link has proved

2027-01-05. Replaced by [finding forks](forks.md).

**The problem.** Seed 1013002 of the reverted machines ended with replicas that differed under equal clocks, 18 times in 20.
A member that held neither branch linked with holders of both, so no link had a fork to find. It took the second life's edits from one.
From another it took an edit that replaced the *first* life's edit 20, and delivered that, since its clock covered a dot 20.
[The marks](trails-and-marks.md) disagreed, but that counted only if the record held a version under the dot, and here the second life had given it to another key.

No wrong version was removed. But the member now covered an edit without its dependency, which R3 forbids, and a state delta relies on that:
it sends only the keys that have a dot which the asker lacks. The key's one version was covered, so the first life's removals never came.

**Wrong guess.** We had taken marks to guard only against removing the wrong version. They also guard the order of delivery.

The marks in memory were a weaker guard than we had written, too. Origins share one table, so at full load about one entry in twenty is overwritten within a second, by arithmetic, and a restart empties it.

| option | why not |
| --- | --- |
| follow every fork with a full resync | it brings the missing removals, but ships every key to 600 members, and does not bring back a version that was wrongly removed |
| put the mark in the store's removals | the opposite: it spares the wrong version, and does nothing for the order |
| look up every dependency in the trails | a read of the store for most edits |
| **look up only what the link has not proved** | chosen |

Branches never join again, so one dependency that agrees proves all the earlier edits of its origin. Each link keeps a clock of those, which also rises whenever its ends compare digests.
An old dependency is below it and costs one look in a map. A recent one is in the table in memory, which is now only a cache. The rest are read from the trails, and each such read raises the clock.
A local write asks only the cache about its context. It asked the trails too at first, but that is a walk of the tree under the write lock, and the worst that comes of a miss is a state delta for the members that refuse the write.

**Wrong guess.** We expected few reads of the trails. But those entries that the table lost at once were the very ones that links asked for, and in the profile of a member that was collapsing under 50,000 edits a second the reads took 12%.
Each origin now has a list of its own latest marks, at two bytes each where a slot took eight. Three replicas of each kind were given 3 million edits, of 288 origins by 16 links, over 2 million keys chosen evenly. In the second half of that, on a shared machine:

| | reads of the trails | µs an edit |
| --- | --- | --- |
| one table | 3,853, 3,072, 2,997 | 3.4, 3.1, 3.7 |
| a list for each origin | 0, 0, 0 | 2.8, 3.5, 2.9 |

**A second bug went with it.** A state delta used to copy its trails into that table. An origin that goes on after it was retired has no digest, and the copy took that for a time of zero.
A carried context's removal then waited for ever for another branch. This was why `TestRealReplicasThatRetireOriginsShowWhatTheSlowModelDoes` failed once in several hundred runs.
Its rapid seeds 18376622067450490755 and 11983324419274340567 failed 30 and 26 times in 30, and now never do. A cache needs no such copy, so it is gone.

**A refusal does not end the link,** though the protocol's guide said that it did. It is better so. The gap is repaired, in the end by a state delta, which compares digests. A mark that is merely wrong then costs that, and not a link that flaps for good.

## Schedules that look for this

That seed was one in tens of thousands, so `TestSchedulesOfRejoinedBranches` aims at its shape: some members are reached by neither life, and then all links come back at once. With the old bug put back, one of 500 failed.
Half of them also have a third life. Of 5,000 fresh seeds, seven failed. Six were the new schedule's own fault: it took a write for saved because a peer had the branch that its machine held at the end, which after a rename is another.

The seventh, 3001218, ended with replicas that differed. A member installed a renamed branch, and then delivered the same edits under their old name, from a spool that was filled before their holder renamed them.
A pending removal that meant the *other* branch met those, and was forgotten, since the new name was there already and so nothing more was expected. Both halves were wrong:

- A replica that has a branch under both names can remove a version under one and keep it under the other. It now refuses the second name, however that comes.
- That one branch has come under a new name does not mean that the removal's has. It now stays pending unless its mark fits one of them.

Once counters were folded, nine of 4,000 more seeds showed a counter as a conflict between its right total and `null`. Three lives had gone on with one sum, and a fold knew only one renamed branch to be late. It now places them all.
