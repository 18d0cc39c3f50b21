# Siding5: A slow catch-up forgot a forced removal

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it showed.** A restored member heard of a forced removal from a sound peer, and took over 60 rounds to catch up. It then linked with the stolen member, and passed on its delete (D46).

**Cause.** The fix of [Known17b](bug-known17b-a-restored-disk-copies-a-thief.md) let a peer's word expire while its link was still up.

**Fix.** That word holds for as long as the link does. A new link is checked afresh.
A test then showed the same delete arriving by way of a second old disk. So until the record of the removal has come, the member links with no stale disk that is unaware of it.

**Cost.** Two stale disks with old identities may stay apart for 60 rounds after the sound peer's link has ended.

**Test.** `TestADiskThatIsSlowToCatchUpPassesOnNothingOfAThief`, and this bug's scene.
