# K1: One bad bit at a hub stopped sound depots, and spread to them

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

**How it showed.** Two depots behind NAT reached each other only through a hub, which lost a block before it had passed their edits on. No edit crossed from then on. After the retention they expired each other, took the hole, and all three said `no_good_copy`. That was `RottingDisks` seed 7075189.

**The cause.** A repair needed one peer that covers all of the hub's clock, and each depot had only its own half.

**The fix.** The hub pools their copies, which cover its clock together, and joins them as state deltas are joined. The slow model does the same (`TestRepairedRecordsAreWhatTheSlowModelShows`). It asks with the requests that there were, so peers of release 1.0 will do.
If even that fails, [the edits go on with the hole](bug-s8-a-hole-holds-back-edits.md), long before anyone expires. In format 2 a depot that has taken the hole still counts for what it had before.
`TestAHubIsRepairedFromTheDepotsWhoseEditsOnlyItHasTogether` and `TestAHubIsRepairedThoughOneDepotTookItsHoleWhileTheOtherWasAway` show it.

**What it costs.** A search that finds its peers behind fetches one more part of the range from each of them.
