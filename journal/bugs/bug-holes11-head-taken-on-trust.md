# Holes11: A full or read-only disk with damaged trails hid a fork

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** In a story of a resumed machine. The holder of its longer life had damaged trails, on a disk that took no writes. A peer with the shorter life was brought level with it, and never got the second life's first write.
Replicas then differed for good, under equal clocks, though the disk was repaired.

**The cause.** Damaged trails are filled from the log, which takes writes to the disk. A full disk skipped that, and took the peer's head on trust. Since [Holes10](bug-holes10-trails-that-are-never-mended.md) a read-only one did too.

**The fix.** While its trails may have gaps, a member looks in its log for each head or step that they cannot judge, and pings meanwhile.
`TestAForkIsFoundThoughItsOnlyTrailIsDamagedOnADiskThatTakesNoMore` shows it.

**What it costs, and what is left.** Such a meeting takes a pass over the log. A head that the log has dropped too is still taken on trust there, as it is in any [gap that nobody can fill](bug-forks4-branch-without-its-author.md).
