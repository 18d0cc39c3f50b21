# Member5: Forced removals that ran at once corrupted identities

2027-01-09. Fixed. Found by an independent tester, a model, which was trying to break this round's fixes.

**How it showed.** Four at a time left `cluster.json` files that were no JSON, and lost each other's bans.

**Cause.** The fix of Known17 rewrote every identity with no lock, through one temporary name.

**Fix.** Every command that rewrites identities locks the authority's folder first.

**Test.** `cmd/depot/testdata/ban_own_cluster.txtar`, and this bug's scene in `TestEachFixedBugStaysFixed`.

**Cost.** Such commands run one at a time.
