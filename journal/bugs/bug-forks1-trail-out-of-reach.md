# Forks1: Writes that nobody can compare were dropped, and may now show twice

2027-01-05. Replaced by [finding forks](../forks.md). Found by the schedules of troubled reverts.

**How it showed.** A digest may be on no disk in reach: it is older than the trails, or its only holder's was damaged. A resumed machine that had since restarted then looked like an old disk.
Its new writes were taken for the first life's, so they never spread and replicas differed. If its store was lost as well, edit recovery deleted them.

**The first fix, which was undone.** A member that had gone back in time kept, under a new name, every own edit that was not shown to be common, unless a receipt or a record of its links spoke for it.
That made wrong what release 1.0 got right: after a plain image of a disk, or a false sync, deleted values came back and increments counted twice. Each exception for those lost some resumed machine's writes ([Forks6](bug-forks6-resumed-and-cut-at-once.md)).

**The fix.** The two cannot be told apart from the disk, so the member no longer guesses, and the receipts and the record of links are gone.

- The trails last longer, so that the question is seldom asked. Those that are not stable stay for up to a day at full load. As the rest expire, a member copies its own and its neighbours' to the long trails: 17 origins of 600, for a week.
- If nobody in reach can compare, the member says `edits_in_doubt`, and waits for one that can, or for `--resumed-from`. The time of the snapshot places the fork exactly, as far as the log still has those batches.
- Meanwhile it refuses every link, and tells its peers. Otherwise the wait would give another holder of those edits the time to meet the rest ([Forks4](bug-forks4-branch-without-its-author.md)).
- A branch that was renamed in doubt may turn out to be the common one. A member that follows that rename now removes under the new name what has gone under the old, so replicas agree.

A backup, a copied folder and a refill explain themselves, and need no word. `TestAnImagePastTheTrailsBringsBackNoWriteThatNobodyHadConfirmed`, `TestAFalseSyncBringsNothingBackPastTheTrailsThoughTheLinksEndedFirst`,
`TestTheTimeOfASnapshotPlacesAForkThatNobodyCanCompare`, `TestAHolderOfEditsInDoubtWaitsWithTheirAuthor` and the other stories in `horizon_test.go` and `long_trails_test.go` show it. Most run twice: within the long trails, where nobody may be asked, and past them.
`TestTroubledRevertsThatNeedTheOperator` has seeds 1064, 3120 and 500160, in which a flipped bit takes the trails of the first life's only holder after its log has dropped those edits.

**What it costs.** Past the trails a member waits for a person, where it once went on, and was often right. Its later edits wait too. A wrong word loses edits or doubles them. In format 1 there are no long trails, so that is after 90 minutes at full load.
The trails take up to 25 GB more, if the disk has that beside the room for a full resync, and a lookup has a seek more for each era that is held. None of that has been measured at full size. A meeting's first message has one more field in format 2.

**What is left.** Three that know of a resume still put the fork after the last batch that is known to be common, which may be too early. Each has a test that is expected to fail.

- The resumed process itself, if it is still running: `TestAForkIsPutInItsPlaceThoughItsOnlyTrailWasDamaged`. Seed 9100416 of `TestSchedulesOfTroubledReverts` meets it too: none of the origin is stable in the snapshot, the peer can judge none of its 21 edits, and the counter is too high by just the two increments from before the snapshot.
- Edit recovery, once it has proof of another life: `TestRecoveryPutsAProvenForkInItsPlacePastTheTrails`.
- Another holder of the branch, whose own trails have a gap. It takes common writes again without their deletes, and so differs from one that renames from the fork: `TestReplicasAgreeThoughTwoHoldersOfABranchPlaceItsForkDifferently`.

Seeds 9200622 and 9200910 looked like the third, and are [Forks26](bug-forks26-rename-without-the-shared-sum.md).

Making the first two wait as well was tried. It stranded the writes of [C6](bug-c6-corrected-clock.md)'s machine, and of two stories of recovery, which leave by themselves and are right, so it was undone. The third cannot wait, since the author may be gone.

**Why the disk cannot tell.** Take a disk whose last write, *w*, nobody had confirmed. In one history it is an image taken after *w*, which then spread and was deleted. In another the machine was resumed from just before *w*, made it, and lost power.
The disks are alike bit for bit. The peers differ only in the hash that they once had under that dot, which any later hash hides, and which a bounded or damaged disk forgets. One history needs *w* dropped and the other needs it kept.
A running sum is no help: its total does not say which increments went into it. A second copy of the trails would outlast one flipped bit for 1.3 GB more, and not the horizon.
