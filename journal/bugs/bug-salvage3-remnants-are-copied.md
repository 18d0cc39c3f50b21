# Salvage3: A salvage copies all that is left in each folder's holes

2027-01-09. Fixed. Found by reading, after [a recorded run](../check-of-release-2-0.md#three-later-failures) in which a salvage of six folders got `disk_full` at every member.

**How it showed.** One damaged block of a small table can span most keys, and its hole then hides all that the other tables have of them. A salvage copied those remnants to the member's disk, once for each folder.
In the test that took 6.6 MB for one folder, which is its whole store. The recorder's stores have 50 MB and its disks 165 MB free, so six such folders cannot fit.
That run's holes were not kept, so this is its likely cause. Salvages in later runs, whose holes missed the bulk of the records, needed under 100 KB.

**Cause.** The remnants went through the scratch tree that sorts a folder's log, although they are in key order already.

**Fix.** They are read where they lie, beside the folder's records. A salvage passes over a folder more than once, and a failing disk may give other remnants the second time.
So each key's job has a hash of the remnants by which it was judged, and a salvage that finds others stops before it enters any key.

**Test.** `TestASalvageNeedsNoRoomForWhatIsLeftInAHole` and `TestASalvageWritesNothingIfWhatIsLeftInAHoleChangesAfterItWasJudged`.
