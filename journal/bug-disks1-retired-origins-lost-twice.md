# Disks1: two bad blocks in the retired origins set the store aside

2027-01-05. Open.

**How it shows.** Every copy of a page of retired origins is really damaged, and the page is not in memory. The store is set aside and the member is refilled. Records of which that store was the only copy, as in a cluster of one, are then only in the folder that was set aside.

**Cause.** Without the page a replica cannot say which edits it has had, so it can neither deliver nor ask for a state delta.

**What was fixed.** Two bad blocks no longer do it. The table is also in `retired.json`, outside the store. That file may lag by a round, so it is believed only if the table then has its stored sum.
`TestLosingBothCopiesOfTheRetiredOriginsCostsNoRecord` shows that. It costs a read of the table and a write of 22 bytes an origin in each round in which some have been swept.

**What is left.** Damage to all three. The records give a lower bound for each origin, but a resync from that bound brings back a version that an unsent delete here has removed. The trails have only recent origins.
What is left to try is a call that fetches a peer's table before the replica opens, and keeps the entries that make up the stored sum. That would not help a cluster of one.

**Test.** `TestLosingEveryCopyOfTheRetiredOriginsCostsNoRecord`, which is expected to fail.
