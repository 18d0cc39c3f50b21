# Tests2: A story let the news of a drain through, now and then

2027-01-06. Fixed. The story was wrong, and the system was right.

Found by CI, under the race detector.

**How it showed.** `TestHalfOfTheOthersAreEnoughForADrainThatNoRefillForgets` drains a member while two peers are cut off, wipes it, and starts it beside those two. It must answer nobody.
It failed 77 times in about 1,500 runs with the scheduler shuffled, each time at its last line. The member was never ready, and refused the read with `syncing`. But it refused the write with `member_removed`, since it knew that it was leaving.

**Cause.** A simulated cut holds bytes up, as TCP does, and the story moved the cut while the news of the drain was still held. That got through in two ways, if a reader happened to run between two lines of the story.

| between | what arrived |
| --- | --- |
| `Heal` and `Partition` | what the members that knew had sent |
| the mending of the leaver's paths, and its start, which breaks its old connections | what its last run had sent |

With the readers made to run at either place, and the other way closed, the story failed so in 100 runs of 100. With both closed it passed.

**Fix.** `Cluster.Repartition` moves a cut without opening it, and the story breaks the leaver's old connections first. That is the scene that it had in most runs, and its demands, limits and timing are unchanged.
The other scene is now a story too: `TestARefillThatHearsOfItsDrainStaysSilentAndRefusesWritesForGood`. Both passed 1,500 shuffled runs.

**Its twins.** Other stories heal and cut in one instant too, and are unchanged, since none was seen to depend on the order. Every story passed once with the readers made to run after each mending.
The 134 that move a cut, remove a member or demand silence were then repeated for 19 minutes with that order drawn at random, and none failed.

**Tried first.** `Repartition` alone. It failed 1 run in 600, which showed the second way.

**Cost.** None. The product is unchanged.
