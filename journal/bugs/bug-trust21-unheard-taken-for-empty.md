# Trust21: A sole founder took a member that it remembered no report of for an empty one

2027-01-06. Fixed.

Found by an independent tester of the fix for [Trust19](bug-trust19-copy-that-no-voucher-knows-of.md).

**How it showed.** York had founded the cluster alone and filled Leeds. It was then upgraded from release 1.0, or killed at once, and Leeds went away. Derby was opened, and a write was confirmed on York and Derby. York lost its disk, Leeds vouched for the next, and York answered with the overwritten value until Derby called.

**Cause.** In asking whether all knew of Derby, a member with no remembered report was passed over as yet to be filled. But release 1.0 remembers no reports, and this one only every five rounds.

**Fix.** Such a member is passed over only if the same origin admitted it later, so that it cannot hold its own admission without Derby's.

**Tried first.** Taking a higher member id for a later member. That passes in the simulator, but `depot member add` draws ids at random.

**Test.** `TestASoleFounderWaitsForAnEarlierMemberThatItRemembersNoReportOf`, in both formats. `TestASoleFounderCountsNoMemberThatAnotherHasNotHeardOf` had demanded the unsafe count, and now declares its late member second.

**Cost.** Availability, at a member whose identity lists no other and that counts none yet. A member that has never opened keeps the new one from counting, unless the same origin declared it afterwards. That lasts until it opens or is removed.
