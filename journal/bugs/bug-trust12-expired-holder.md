# Trust12: A refilled disk answered without a write that an expired member held

2027-01-06. Fixed.

**How it showed.** Found by the promise check, on real processes: `depot-lab record --faults wipe,strand,minority,join,remove,expire,cut --seed 790191772`. A member lost its disk while the only other holder of its last writes was cut off.
Once that holder had expired, the member answered without values that it had acknowledged, and they came back when the link did. That breaks B7 and B17. An independent tester found it too, with another seed.

**Cause.** [P13](bug-p13-refill-without-its-write.md)'s wait left out members that have expired. But expiry is only a decision about trimming. That member's disk is as good as before, and it sends what it holds when it returns.

**Fix.** The exception is gone. Nothing narrower is safe: the two may have met on an island just before the disk was lost, and nobody else would know.

**Tests.** `TestARefilledDiskWaitsForAnExpiredMemberThatHoldsItsWrite`. The stories that need a member to go on without an expired holder now say so, with the override, and so do the schedules of reopened origins.

**Cost.** The retention no longer ends the wait. A depot that is gone for good holds up every new, restored or damaged disk until it is removed, or the operator overrides the wait. The status names it.
