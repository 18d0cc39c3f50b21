# Line1: A state delta went on without a keeper that was in reach through others

2027-01-09. Fixed. Found by seed 40 of the uneven schedules, and then by a model that reviewed the first fix.

**How it showed.** An asker and a keeper of hashes were both behind NAT, and the state delta waited for good. The first fix, 34600cf6, excused every keeper that had a route and no link. After a resume, a state delta then joined two branches that this keeper could have told apart (B19).

**Cause.** A keeper was only ever called directly. The story showed a second cause: once the asker knew that the origin's member had been removed, it asked no keeper at all.

**Fix.** The excuse is gone, and the question also follows the route, as an edge's write to its home does. The keepers of a removed member's origins are asked like any others.

**Cost.** A state delta may now wait for the keepers of a removed member too. A keeper must answer within ten rounds, over all the hops.

**What stays in [Resumed1b](bug-resumed1b-state-delta-between-non-keepers.md).** A keeper on release 2.0 refuses the relayed question, and counts as unable to judge. And with every member present, the story lost its write unless the keeper answered at the first try. Probably the asker's head had become stable as soon as it linked, since reports compare only counters.

**Test.** `TestAKeeperThatCannotBeCalledIsAskedThroughOthers`.
