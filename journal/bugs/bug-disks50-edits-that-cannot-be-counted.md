# Disks50: A failed read made a sound disk count as an old one

2027-01-06. Fixed. Found by the random schedules.

**How it showed.** `TestSchedulesOfFalteringDisks` at seed 3, which is in the default suite, did not converge in one play of 30 to 300. One of two members was syncing for no reason, the other's disk was then wiped, and each waited for the other.

**Cause.** A member compares its count of edits with what a peer has heard it report (R16). The count reads the table of retired origins, and came out too low if that read failed.

**Fix.** That comparison uses an upper bound, which needs no read. It is exact unless a retired origin is still in the clock, so a disk that is both old and failing is still noticed.

**Test.** `TestEditsThatCannotBeCountedAreNotTakenForLost` checks the count. `TestAFailedReadMakesNoDiskOldButOneThatIs` checks the comparison, with no link. The seed reaches it with a failing read too: traced, it did so five times, each time with the peer's figure above the old count and within the new, and passed.
A story for it was tried and given up. The pages that the count needs are nearly always in memory, and otherwise the link's own lookups fail first.

**Cost.** While reads fail, this one check misses a loss of fewer edits than such origins have made.
