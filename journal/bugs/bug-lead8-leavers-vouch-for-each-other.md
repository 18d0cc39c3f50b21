# Lead8: A removed member vouched that another's disk may go

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of membership.

**How it showed.** Two removed members held writes that no staying member had. About half of the time each said that its disk may go.

**Cause.** Any member answered a removed caller, and the last answer was believed.

**Fix.** Only a member that is ready, staying and undamaged answers. Silence withdraws only that same member's earlier word.

**Test.** `TestALeaverDoesNotVouchThatAnothersDiskMayGo`.

**Cost.** None beyond [Net1](bug-net1-removed-member-holds-the-only-copy.md).
