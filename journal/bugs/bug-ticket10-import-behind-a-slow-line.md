# Ticket10: A CSV's count is doubled at a member that is behind on a slow line

2027-01-10. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it shows.** Two of three members have an increment of 4, which is queued on a slow line to the third. A CSV with that count is imported there, and the count ends as 8 (G40). From three seconds after the increment it is right.

**Cause.** By the tester's reading, `CaughtUpAt` goes by prompt heartbeats, and subtracts only arrears that are overdue. `SurelyInTouchAt` passes that time on, though those heartbeats name edits that the member lacks.

**Fix.** Each link notes when its peer sent the latest summary whose edits have all been delivered. `in_touch_seconds` goes by a majority of those. A link awaits one summary at a time, so that time moves on under any steady load.

**Rejected.** Taking the time from the arrears. They leave out thin peers, which may be the majority.

**Test.** `TestAMemberIsInTouchOnlyAsOfTheSummariesWhoseEditsItHas`, and this bug's scene.

**Cost.** An import of such numbers waits a round or two longer, and for any backlog that most members have. [Lamp2](bug-lamp2-import-beyond-a-long-line.md) remains.
