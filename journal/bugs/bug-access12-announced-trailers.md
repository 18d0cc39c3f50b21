# Access12: Strangers exhausted a member by announcing trailers

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** 1,250 requests with no token, each naming 3,700 trailers, took a member of 128 MiB to 550 MiB.

**Cause.** net/http makes a map of the announced names before any handler runs. A head was bounded in bytes and lines, but not in those.

**Fix.** Each name counts as a line of the head before net/http sees it, so about a hundred get 400.

**Test.** `TestATrailerIsBoundedAsAShortHeadIs`.

**Cost.** A long head or a chunked body is looked at byte by byte.

**Rejected.** Dropping the map in the handler. It is made all the same, and stays if net/http refuses the request by itself.

**Since then** the server has [its own parser](../own-http.md), which keeps no trailer. Announced names are no longer counted.
