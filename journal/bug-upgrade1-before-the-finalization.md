# Upgrade1: Some bugs remain until an upgrade is finalized

2027-01-05. Open.

[Some fixes](../docs/upgrade.md#what-waits-for-format-2) send or store what release 1.0 would misread: a hash of each batch, a report's word that its member is damaged, a revocation with no record.
So they take effect only once format 2 is in use, and until then a cluster has those bugs as it did under 1.0.

They cannot be fixed sooner. A member of release 1.0 does not keep or send what they need, and until the finalization any member may be one, or go back to being one. To refuse such a cluster would stop every depot, and cure nothing.
The way across is `depot cluster finalize`.

`TestTheFixesThatNeedFormat2HoldBeforeTheUpgradeIsFinalized` plays a story of each in format 1, and is expected to fail. Forks2 has no story there.
