# Public8: Six watches in one browser stopped every save

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of proxies and the public interfaces.

**How it showed.** The save never left, and ended as `OutcomeUnknown`.

**Cause.** A browser opens six HTTP/1.1 connections to a host, and each watch holds one for ever.

**Fix.** A call that waits says so on a `BroadcastChannel`. If five watches or more answer, they hang up, and resume from their last events behind the call.

**Test.** `TestSixWatchesInABrowserStarveNoSave`.

**Cost.** Such a call takes half a second longer. With more than six watches, or five and a slow call, they keep reconnecting.

**Rejected.** Refusing the fifth watch would break pages behind an HTTP/2 proxy, which have no such limit. Web Locks, which could count them, are missing from pages served over plain HTTP.
