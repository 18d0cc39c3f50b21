# Works3: An import of a backup of 1.0 waits for increments that 1.0 later folded

2027-01-10. Open. Found by an independent tester, a model. The check that keeps an import from counting twice caused it, and stays, since that bug was worse.

**How it shows.** Release 1.0 folded a counter before a backup, and again after it. The import of that backup's export stops with 5, and says to wait for increments that the cluster has long had (D54). `--allow-behind` gets past it.

**Cause.** A migration names a sum that follows a fold by a hashed origin, which no clock covers. The later fold has taken that sum into itself, so the cluster's record does not have it either.

| option, none of which was built | why not |
|---|---|
| Export no such name | Such a sum may be unsent at the upgrade, and would then count twice |
| Take a later fold for proof | The export does not say which field a name belongs to, and another field's sum may be unsent |
| Export the real origin's dot | The hash does not give it. Every origin of that member would have to be named, and a lost edit of any would then stop the import |

**Test.** This bug's scene is expected to fail.
