# Stall3: Groups that only strangers join are slow to find each other

2027-01-09. Open. Release 2.0 listed it under W15, and a model's review of those limits made it a bug.

**How it shows.** Two groups can reach each other only by a pair of members that are not neighbours. Among 100 members, one with a single link had tried 26 of the other 98 after 20 rounds (B9). Nothing is lost.

**Cause.** A member that has any link tries one stranger in each round. It tries one in 16 rounds if it has all its neighbours, or if many of those are catching up.

**Why it is open.** Dialling whoever reports unknown edits cannot help, since no report crosses the cut. A faster search would have each of 600 members call 50 strangers in the round in which an ordinary cut heals, and no limit refuses a member that there is no route to. A group would have to share out its search, which was not attempted.

**Test.** `TestAMemberOfACutOffGroupTriesEveryStrangerWithinTheBound` is expected to fail.
