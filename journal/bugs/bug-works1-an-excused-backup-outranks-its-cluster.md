# Works1: A backup that had excused the sound member could outrank it

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Rescue3b's fix](bug-rescue3b-accepted-old-disk-outranks.md). Release 2.0 has it too.

**How it showed.** Two members were restored from one backup of 1.x, with a tied generation. One accepted stale data, and the other excused York. When the link came back, York, the only sound disk, said `old_generation` (D34, B13).

**Cause.** A disk ranked low in a tie only if stale data had been accepted on it. An excuse ends a wait without a member's word just as well.

**Fix.** The rank goes by what matters: whether a replaced disk began to answer without word from every member, and still lacks that. Reports do not pass between generations, so one from each member shows that they share its own. That also cures [Works2](bug-works2-an-accepted-disk-ranks-low-for-good.md).

**Cost.** `standing.json` gains `unconfirmed`, which 2.0 ignores. A sound disk that was filled while a member was away ranks low until it has heard from all in one run. Against an accepted backup the digest then decides, as in 2.0.

**Test.** `TestAnOldDiskThatHasExcusedTheSoundMemberLosesATie`.
