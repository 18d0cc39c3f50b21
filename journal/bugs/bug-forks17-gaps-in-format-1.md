# Forks17: Gaps in the trails were not filled in format 1, and those of release 1.0 never

2027-01-06. Fixed.

Found by an independent tester of forks, on real processes, and the second half by reading.

**How it showed.** Before the upgrade was finalized, a member was refilled. An image of its peer's disk, from 200,000 writes earlier, was then put back, and said `edits_in_doubt`. The guides gave that horizon as 90 minutes at full load, and this was 8 seconds.

**Cause.** A state delta brings only the latest trails, and nobody fetched the rest in format 1, since release 1.0 cannot be asked. That release also keeps no note that it has left a gap, so finalizing began no search for those.

**Fix.** A member asks the neighbours that have reported a program which reads format 2. In format 1 it owes a search at each start, and its store goes on owing one until a search has ended in format 2.
`TestAnImageIsComparedByAMemberThatHadAStateDeltaInFormatOne` and `TestTrailsThatOnlyReleaseOneHadAreFetchedOnceTheUpgradeIsFinalized` show it.

**What it costs.** One pass over the trails, at the priority of repair, at each start in format 1 and once more as format 2 begins. During that last one a member that has other links refuses one whose heads it cannot judge.
Nothing waits for a search in format 1, so a member may say `edits_in_doubt` until its peer's has ended. If only members that run release 1.0 have the trails, an image must meet one of those, or wait for the finalizing.
