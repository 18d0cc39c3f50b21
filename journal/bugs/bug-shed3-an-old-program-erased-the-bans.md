# Shed3: Release 2.0's commands erased forced removals from the identities

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the operator's tools.

**How it showed.** After a forced removal, `member add` was run with the program of 2.0. A disk that was then rebuilt copied the removed member, and its delete spread (D46, B19).

**Cause.** Known17's fix put the bans in `cluster.json`, which 2.0 writes again without them.

**Fix.** They are noted in `banned.json`, which 2.0 leaves alone. Raising the format of `cluster.json` was rejected, since a member on 2.0 could then not use a new identity.

**Test.** This bug's scene.

**Cost.** An identity has one more file after a forced removal.
