# Siding4: A pause stranded the writes of an empty disk

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it showed.** A cut-off empty disk under `--accept-stale-data` was paused, and then wrote. Once linked with a later generation it said `old_generation`. So did one that had followed it by an excuse.

**Cause.** The fix of [Ops5](bug-ops5-empty-disk-in-a-later-generation.md) noted an origin at each start. A pause begins another, and the follower noted none.

**Fix.** A member's note stands for all its origins, but for those that its disk took from peers. A disk that was filled only from such disks adds its own note within a round.

**Cost.** A disk cannot tell which of another member's origins are inherited. That matters only if it has also linked with an old folder in which nothing was ever stable.

**Test.** `TestAnEmptyDiskThatPausesAndOneThatFollowsItJoinALaterGeneration`, and this bug's scene.
