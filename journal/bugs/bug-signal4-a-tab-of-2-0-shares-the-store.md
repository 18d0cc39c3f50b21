# Signal4: A tab of release 2.0 made a shared store's spares useless or wrong

2027-01-09. Fixed. Found by an independent tester, a model, which called its second case Signal11.

**How it showed.** Tabs of both releases had one store open, and every member was restored. If the old tab installed that, the new one's saves were never sent again (G28). If it had sent a delete, the new one sent the earlier put again, and not the delete (B10).

**Cause.** Both releases opened the database at version 1. The old one keeps no spares, and sends none again.

**Fix.** The store is now at version 2, with the same tables. A tab of 2.0 closes it when asked, and cannot open it again. Nor does that tab share the lock by which one leads.

**Test.** `TestATabOfRelease2IsShutOutOfAStoreThatThisOneHasOpened`, `TestATabletOpensAStoreOfRelease2ThatIsOverItsQuota`.

**Cost.** An old tab throws `outcome_unknown` from a save, and `storage_failed` from a read, until it is reloaded, and a page cannot go back to 2.0 with its store. The first opening waits for an old tab that the browser has frozen.
