# Member4: A forced removal was noted in another cluster's folder

2027-01-09. Fixed. Found by an independent tester, a model, which was trying to break this round's fixes.

**How it showed.** With `DEPOT_CLUSTER` naming the live cluster, a removal in a trial cluster banned the same ID in the live folder. The next member added there removed a sound depot.

**Cause.** The fix of Known17 never asked whose folder it was.

**Fix.** The removal is noted only if the folder's authority signed the token. Asking the member whether it takes that authority's token would have sent one cluster's admin token to another.

**Test.** `cmd/depot/testdata/ban_own_cluster.txtar`.

**Cost.** With a sign-on token the command only says how to note the removal.
