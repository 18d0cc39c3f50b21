# Lead9: One bit after a large salvage damaged every member

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of leads from the code.

**How it showed.** A cut-off member salvaged 30 MB, and one bit of it flipped. Both members then said `no_good_copy`, and the salvage could not be run again.

**Cause.** A large salvage is installed as a state delta, which is in no log.

**Fix.** It also writes its edits to a file of their own, which stays until another disk holds them. A repair replays that file with the log. See [a second copy of unlogged edits](../unlogged-edits.md).

**Test.** `TestALargeSalvageHasASecondCopyUntilItHasSpread`.

**Cost.** A large salvage needs twice the room until it has spread. The scrubber does not read that file.
