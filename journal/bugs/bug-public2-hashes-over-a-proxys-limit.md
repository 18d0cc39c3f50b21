# Public2: A large edge behind nginx never compared again

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of deployment.

**How it showed.** An edge of 1,060,000 records got 413 to every pull after a change of its prefixes (D67).

**Cause.** It sent 8 bytes for each record, in one request.

**Fix.** After a 413 it sends a quarter fewer hashes, until they pass. The other records are fetched again.

**Test.** `TestAnEdgeComparesBehindAProxyThatRefusesItsHashes`.

**Tablets.** They had the same fault, and now have the same rule: `hashes` in `TestATabletKeepsSyncing`.
