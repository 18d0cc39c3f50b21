# Disks1: losing a page of retired origins set the store aside

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** Every copy of a page of retired origins was damaged, and the page was not in memory. The store was set aside and the member refilled. Records of which that store was the only copy, as in a cluster of one, were not served again.

**Cause.** Without the page a replica cannot say which edits it has had. A third copy, in `retired.json`, only made that rarer.

**Fix.** The member rebuilds the lost pages with the least that covers its records and what its logs have waited for. That is all that its clients need, so it answers as before.
What it has forgotten is the versions that were removed, and a peer that has yet to hear of a removal would give those back. So the removals in its log become pending again, and it takes a state delta only from a sender that has all its other edits.
Until one has come it sends no state delta and repairs no hole, and it asks for a full resync as soon as a whole peer is linked. A member that is alone needs none.

An entry that is rebuilt may lie within a batch, and a peer took that for another branch. A meeting now leaves such entries out.

**Tests.** `TestLosingEveryCopyOfTheRetiredOriginsCostsNoRecord`, and the others in `lost_origins_test.go`. The first used to damage the records too, and to demand the whole clock all the same. No bytes on that disk named those origins, and the sum is a one-way hash.
It now makes that demand where the records have it, and also reads them.

**Cost.** A pass over the records, and one full resync, during which the member does not answer. A bad sector that is known by then is not read again. If every member loses its table at once, one needs `--accept-stale-data`.
