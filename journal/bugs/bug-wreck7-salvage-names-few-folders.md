# Wreck7: A salvage could not name every member's folder

2027-01-09. Fixed. Found by a model that read the API's limits.

**How it showed.** In a test. A request of over 4,096 bytes was refused, though the salvage after a give-up names some 600 folders.

**Cause.** It shared the limit of the operator's small calls.

**Fix.** It may have 1 MiB.

**Test.** `TestASalvageMayNameEveryMembersFolder`.

**Cost.** None.
