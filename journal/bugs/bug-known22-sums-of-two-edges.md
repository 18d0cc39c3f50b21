# Known22: A home never made increments that edges had acknowledged

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** Two cut-off edges each filled one document with running sums. About 15 of their 106 writes then waited for good, and the status said that the disk had failed.

**Cause.** A home bounded the whole counter table at 28 MiB, so that it could be sent, while each edge allowed 16 MiB. It also took that wait for an error of the disk.

**Fix.** The bound is on each edge's own sums, and a wait is passed on as it is. See [large headers](../large-headers.md).

**Test.** `TestOnlyAnEdgesOwnSumsCountTowardsItsBound`.

**Cost.** Several edges can together take a header past 28 MiB, as several members could already.

**What is left.** A header past 28 MiB breaks no further promise, since it is still sent to members and edges, and its growth is the limit that W20 states.
