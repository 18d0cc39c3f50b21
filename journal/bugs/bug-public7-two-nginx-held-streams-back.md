# Public7: Behind two of the guide's nginx, streams were held back

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of proxies and the public interfaces.

**How it showed.** An edge never linked, and a watch said nothing.

**Cause.** Streams relied on `X-Accel-Buffering: no`, which the first nginx removes.

**Fix.** The guide's example has `proxy_buffering off`, and its list says so of any proxy.

**Test.** `TestTheGuidesNginxCarriesStreamsAndLongHeaders`.

**Cost.** A proxy's settings must be changed. A slow client then holds the member's connection, as it does with no proxy.
