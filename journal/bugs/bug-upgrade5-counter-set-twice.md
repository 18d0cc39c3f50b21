# Upgrade5: Before the finalization, a counter that was set to 5 read 15

2027-01-06. Fixed.

**How it showed.** Found by the promise check, on real processes, in a cluster of release 1.0 that had been upgraded and not finalized. A counter of 10 was set to 100 and read. That context set it to 5 at a depot which was cut off, and that showed 15 until its link came back.

**Cause.** [C14's fix](bug-c14-older-value-shows.md) marks such a version in a context, so that a depot which lacks it refuses. The mark was left out in format 1, since release 1.0 drops it, and the two releases then refused each other's retries.

**Fix.** The context keeps the mark, and a retry's fingerprint leaves it out. A context that a member of 1.0 has made still has none, and such a member still takes the write: that is [Upgrade1](bug-upgrade1-before-the-finalization.md).

**Tests.** `TestACounterThatIsSetTwiceIsExactBeforeTheUpgradeIsFinalized`, `TestAFingerprintDoesNotSayThatALineIsTruncated`.

**Cost.** That write gets [Ancestors5's](bug-ancestors5-context-refused.md) 428 in format 1 too.
