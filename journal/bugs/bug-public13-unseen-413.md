# Public13: A tablet could not see a proxy's 413

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of deployment.

**How it showed.** Behind nginx's limit of 1 MiB, photos of 200 kB and 900 kB stayed unsent together.

**Cause.** The proxy's answer has no CORS header, so the page sees only a failure, and the tablet sent less only after a 4xx. A push also ended with the operation that passed its size.

**Fix.** A push stays within its size unless it has one operation, and [any failure halves that size](bug-design1-tablet-on-a-slow-line.md).

**Test.** `pushes` in `TestATabletKeepsSyncing`.

**Cost.** None beyond that entry's.
