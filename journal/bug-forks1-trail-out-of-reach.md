# Forks1: Writes that nobody can compare were dropped, and may now show twice

2027-01-05. Open.

**How it showed.** A digest may be on no disk in reach: it is older than the trails, or its only holder's was damaged. A resumed machine that had since restarted then looked like an old disk.
Its new writes were taken for the first life's, so they never spread and replicas differed. If its store was lost as well, edit recovery deleted them. Both are fixed.

**The rule.** A member learns that it has gone back in time when a peer has own edits that its disk never held. That needs no trail. Unless it knows why, it keeps under a new name every own edit that is not shown to be common, and logs that.

- It knows why if the disk is a backup, a copy of the folder, or a refill. It remembers which edits came that way, since the override or a restart would hide it.
- It also knows why if its process was in touch when the disk ends, since a resume ends every link. That spares an image of a linked member, and a disk that has lost its end to damage or to a false sync. It leaves [Forks6](bug-forks6-resumed-and-cut-at-once.md).
- Edit recovery doubts a log only until it has once finished with it ([Forks8](bug-forks8-doubt-after-ordinary-faults.md)).
- An edit is common if it was stable, if the peer has it or a later one by its trails or its records, or if another member had confirmed it. The last counts only while the member has no other link: a neighbour that has seen nothing amiss may hold the same branch.
- Where the log has dropped the keys to ask by, a pass over the records finds those of the versions that are left.

This replaced the stored sign of a resume, which a restart no longer needs. And what a search of the trails fetches is now flushed, since a stop lost it.

`TestAResumedMachineKeepsItsWritesPastTheTrailsThoughItHasRestartedWithNoSign`, the other stories in `horizon_test.go`, `TestAForkIsFoundThoughNoMemberInReachHasItsTrail`,
`TestRecoveryKeepsAnotherLifesWriteThoughItsOnlyTrailWasDamaged` and `TestTrailsThatHaveBeenFetchedOutlastAPowerCut` show it.

**What is left, and what the rule costs.** A write that is kept may have been made before the snapshot, and have spread. If it has been replaced since, it shows again, and an increment counts twice.
That now befalls an image of a disk too, which was right before, if it was taken while the member was cut off: its unsent writes, back to the latest that a peer still holds.
An image of a stopped member is spared. One that release 1.0 was running on has no record of its links, and counts as cut off. An operator can spare any image by deleting its marker, as the runbook says.
Two more cases were right before, and are expected to fail:

- An image of a linked member, if its first link is to a member that has been away since. That looks like the island of a second life, so neither its touch nor its receipts count, and all that was not stable is renamed.
  Letting them count would lose that life's writes. `TestAnImageOfALinkedMemberBringsNothingBackThoughItFirstMeetsAMemberThatIsBehind` shows it.
- A false sync of a write that had spread, if the member lost its links or was stopped before that was confirmed, and then stays off past the trails. `TestAFalseSyncBringsNothingBackPastTheTrailsThoughTheLinksEndedFirst` shows it.

The rule is kept for the rest, since without it a cut-off machine that was resumed loses every write since, and replicas differ.

Members can also place one fork differently, and then differ. A holder whose own trails have a gap renames from the start of that, and so takes common writes again without their deletes, while another holder renames from the fork.
`TestReplicasAgreeThoughTwoHoldersOfABranchPlaceItsForkDifferently` shows it, and is expected to fail. Waiting until the gap is filled would have no end while a neighbour is gone, and guessing a later fork would lose writes.
And a member that still has the digest follows a rename that was made in doubt against one that had not. The write then shows at its author and not there, under equal clocks.
`TestReplicasAgreeThoughOneFollowsARenameOfAnOriginThatItHasRetired` shows that, and is expected to fail. In one draft of a story such a member's clock stayed behind instead, which has not been seen again.

**Why no design can end that.** Take a disk whose last write, *w*, nobody had confirmed. In one history it is an image taken after *w*, which then spread and was deleted. In another the machine was resumed from just before *w*, made it, and lost power.
The disks are alike bit for bit. The peers differ only in the hash that they once had under that dot, which any later hash hides, and which a bounded or damaged disk forgets. One history needs *w* dropped and the other needs it kept, so we keep it.
A running sum is no help: its total does not say which increments went into it. A second copy of the trails would outlast one flipped bit for 1.3 GB more, and not the horizon.

`TestAnImagePastTheTrailsBringsBackNoWriteThatNobodyHadConfirmed` and `TestAForkIsPutInItsPlaceThoughItsOnlyTrailWasDamaged` show it, and are expected to fail.
`TestSchedulesOfTroubledReverts` meets it where a flipped bit takes the trails of the first life's only holder, whose log has dropped those edits.
Seeds 1064, 3120 and 500160 then count some increments twice, and 3120 shows a replaced value. Seeds 1936, 3458 and 500624, which failed before in some runs, have passed eight times each.
