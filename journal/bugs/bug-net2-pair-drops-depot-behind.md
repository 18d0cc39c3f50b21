# Net2: A returning pair dropped `Depot-Behind` too soon

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** Two members that were cut off together dropped the header while they lacked 24,000 edits, and then counted it from zero.

**Cause.** They had never lost every link, so routes to a majority were enough.

**Fix.** After a spell without a majority, a member must cover what its links had on its return (`Core.CaughtUpAt`). If it reaches the majority through others, it must cover their reported edits too.

**Test.** `TestMembersThatWereCutOffTogetherAreBehindUntilTheyHaveCaughtUp`.

**Cost.** Where neighbours are no majority, the header lasts three rounds at least after a start or a cut. A member that lacks a neighbour's edit for over five rounds sends the header, as while it takes in another's backlog.

**First try.** The links' summaries alone failed on real processes, where the routes came first through the other returning member.
