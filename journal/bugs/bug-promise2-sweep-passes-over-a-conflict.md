# Promise2: After a resync, a conflict with an edge's increment was not listed

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the promises.

**How it showed.** A member that had resynced showed the conflict in a read, but listed and counted none, at a lag of 0.

**Cause.** Every sweep passed over the records that had no version or sum beyond a clock. An edge's increment leaves only a tombstone, and that had been trimmed.

**Fix.** A routine sweep, on which a lag of 0 rests, no longer has a clock: it merges every record that has two values. Only the urgent sweep of a busy member still guesses, and it vouches for nothing. Forgetting the clock at each install passes the same scenes, but a removal that a busy member did not read, or that came just before a restart, would still have been missed. A table that 2.0 saved is swept once.

**Test.** `TestTheListAgreesWithReadsHoweverARemovalArrives` draws 200 histories with a removal. It has no edge, whose increments the same sweep now reads.

**Cost.** A routine sweep decodes every document that has two patches. It keeps its share of a busy member's time, a hundredth, and so takes longer.
