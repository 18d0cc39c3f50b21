# Disks30: a store that was set aside took the revocations with it

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A cluster of one lost both manifests. It wrote its new, empty roster over `roster.json`, and once it was told to answer it took a revoked token again.

**Cause.** The file was read only when the store said that its copies were lost. A new store says nothing of the kind.

**Fix.** Every start reads the file. Its revocations and forced removals stay in force though their records have gone, and the member writes those again once it is ready. A removal after a drain is not kept, since it relied on the store that is gone.

**Test.** `TestARevocationOutlivesAStoreThatIsSetAside`.

**Cost.** A start reads one more small file.
