# Ticket10: A CSV's count is doubled at a member that is behind on a slow line

2027-01-09. Open. Found by an independent tester, a model, in the area of this round's fixes.

**How it shows.** Two of three members have an increment of 4, which is queued on a slow line to the third. A CSV with that count is imported there, and the count ends as 8 (G40). From three seconds after the increment it is right.

**Cause.** By the tester's reading, `CaughtUpAt` goes by prompt heartbeats, and subtracts only arrears that are overdue. `SurelyInTouchAt` passes that time on, though those heartbeats name edits that the member lacks.

**The likely cure** gives the time of the latest summaries whose edits have all been delivered. It has not been tried.

**Test.** This bug's scene, among the open ones.
