# Public6: The guide's nginx refused long tokens and contexts

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of proxies and the public interfaces.

**How it showed.** A token with 200 groups, or the context of 400 counters, got 400.

**Cause.** nginx allows a header 8 KiB unless it is told otherwise.

**Fix.** The example allows the member's own 1 MiB.

**Test.** `TestTheGuidesNginxCarriesStreamsAndLongHeaders`.

**Cost.** A proxy's settings must be changed.
