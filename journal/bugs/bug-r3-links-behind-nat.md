# R3 K2: With many depots behind NAT, some never got a link

2027-01-05. Fixed. Found by an independent review of replication in release 1.0.

**How it showed.** With 40 depots that could only call out, and one that could be called, nine never had a link. Their writes never left. This is also K2.

**Cause.** A member took 24 links from strangers, whoever needed one. Its twin: a member made at most four bridges, and none while it had four from callers. So a hub that had to do the calling left members out too.

**Fix.** No limit holds for a member that there is no route to. Only bridges under two rounds old count against making more, and a member that has just made one looks for the next at once.

**Test.** `TestEveryDepotThatCanReachOnlyTheHubGetsALink`, in both directions.

**Cost.** A hub has a link for each member that depends on it, and sends every edit down each. A hub that must do the calling finds one member a round, so 39 depots took 46 rounds to agree after its restart. It closes a bridge after 60 rounds and [dials it again](bug-transfers5-needed-bridge-closed.md).
