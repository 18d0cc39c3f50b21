# Known2: An edge answered from a folder that it knew was a copy

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of known limits.

**How it showed.** It logged "is a copy", and then showed a record that it had itself deleted.

**Cause.** It only put retries in doubt.

**Fix.** It refuses records until it has compared. See [restored edges](../restored-edges.md).

**Test.** `TestAnEdgeWhoseFolderIsACopyAnswersNothingUntilItHasCaughtUp`, `TestNoMarkerOfAnEdgeOutlastsAStartOrAMinute`.

**Cost.** A folder that is moved while offline needs `--accept-stale-data`. After any start, reads wait up to 5 s for a silent parent.
