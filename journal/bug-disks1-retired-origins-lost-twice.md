# Disks1: two bad blocks in the retired origins set the store aside

2027-01-05. Open.

**How it shows.** Both copies of a page of retired origins are really damaged, in two files, and the page is not in memory. The store is set aside and the member is refilled. Records of which that store was the only copy, as in a cluster of one, are then only in the folder that was set aside.

**Cause.** Without the page a replica cannot say which edits it has had, so it can neither deliver nor ask for a state delta.

**What was tried.** [S4](bug-s4-store-set-aside-for-a-read-error.md) removes the likely trigger, and every case in which memory or the remnants still have the page. Two more ways were worked through on paper, and not built.
The records give a lower bound for each origin, but a resync from that bound brings back a version that an unsent delete here has removed. A peer's table cannot simply be taken, since it may name edits that this member has never had.
What is left to try is a call that fetches a peer's table before the replica opens, and keeps the entries that make up the stored sum.

**Test.** `TestLosingBothCopiesOfTheRetiredOriginsCostsNoRecord`, which is expected to fail.
