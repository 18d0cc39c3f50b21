# Net8: Trimming waited for an expired member, and nobody said so

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** An expired member began a resync, and was cut off again. Tombstones stayed for ten minutes with `waiting_for` empty.

**Cause.** The sender's lease outlives the link, and the status went by the link.

**Fix.** The sender names the asker of a lease. The others name the member whose reports withhold edits.

**Test.** `TestTheStatusNamesAnExpiredDepotWhoseResyncWasCut`.

**Cost.** None.
