# Tablet5: Two documents had one ETag

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** A member removed a field, with increments that cancelled. The tablet's ETag stayed, so `ifMatch` passed where the member gave 412.

**Cause.** The tag hashed only the versions' names and the counters' totals. A patch of nulls and increments adds no version.

**Fix.** It hashes each field's values, in an order that does not change when a pending write is made.

**Test.** `etag` in `TestATabletTellsTheTruth`.

**Cost.** A document's ETag from release 2.0 no longer matches, so such a write must read again.
