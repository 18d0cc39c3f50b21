# Known15: A compaction that did not fit blocked repair

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of known issues.

**How it showed.** On a nearly full disk, half-written tables held all the reserve, and a damaged record answered 503 for good.

**Cause.** A compaction that flushes had made due waited for room, and kept what it had written meanwhile.

**Fix.** Every compaction that runs out of room gives its tables back, and the others go first. See [one reserve](../one-reserve.md). That alone passed the reproduction only in some runs: in the others the full member was behind, and a peer's copy can be used only once the clock covers it. So a member with a hole may spend a quarter of the reserve on peers' edits.

**Test.** `TestACompactionThatDoesNotFitLeavesTheReserveToARepair` and `TestAFullMemberTakesTheEditsThatItsRepairWaitsFor`.

**Cost.** The attempt is repeated each minute, or when the partition or the room has changed, and writes may be refused while it lasts. A member that is full of live records, and further behind than that quarter, still needs room before it can repair, and wrongly says `no_good_copy` meanwhile.

**Fixed later.** [Known15b](bug-known15b-full-and-far-behind.md).
