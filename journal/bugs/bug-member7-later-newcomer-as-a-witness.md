# Member7: A second newcomer let an excused disk pass for new

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes in the area of networks and membership.

**How it showed.** Derby was excused from two cut-off founders, which was allowed since a depot added during the cut made four witnesses. Its next disk copied those two, counted three witnesses, passed for new, and showed a deleted record.

**Cause.** The fix of Known6 counted a witness that the excused had never heard of.

**Fix.** An admission records how many members there had been before it, in the optional field `rank`. An excuse must also leave half of the witnesses that are not later than the member (`Roster.JoinedSince`).

**Test.** `TestALaterNewcomerDoesNotMakeUpTheMajorityThatAnExcuseNeeds`.

**Cost.** A member that joined, and has no edit of its own, cannot be excused from most of the members before it, however many came later. A newcomer that release 2.0 admitted has no rank, and still counts as a witness.

**Rejected.** IDs are random, and `member add` lists each newcomer in the earlier identities, so neither gives the order. Counting only founders would leave a cluster that grew from one member unable to excuse it.
