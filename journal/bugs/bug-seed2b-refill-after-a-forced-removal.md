# Seed2b: A disk that is refilled from a member after its forced removal stays apart

2027-01-09. Open. Left by the model that fixed [Seed2](bug-seed2-refill-before-a-forced-removal.md).

**How it shows.** In a test. Derby is removed by force across a cut, and goes on running. York then loses its disk, and refills from Derby with an identity from before the removal.
When the cut heals, York says `copied_removed_member` until an operator salvages it, against promise 4. Nothing is lost. The same holds for an earlier refill if release 2.0 made the removal, since that record has no time.

**Cause.** This is the history of [Known17b](bug-known17b-a-restored-disk-copies-a-thief.md), with an honest member in the thief's place. Only the times of Derby's edits differ, and a thief chooses those.

**Why it is open.** To link would pass on a thief's deletes (D46). York could converge without Derby's edits, by setting its folder aside, refilling and salvaging that unasked. That has not been built.

**Test.** `TestADiskThatIsRefilledFromAMemberAfterItsForcedRemovalConverges` is expected to fail.
