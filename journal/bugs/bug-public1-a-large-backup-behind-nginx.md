# Public1: Behind the guide's nginx, a backup was cut after 1 GiB

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of proxies and the public interfaces.

**How it showed.** It failed every time at 100 Mbit/s.

**Cause.** nginx read ahead into a file, and then stopped reading for so long that the member hung up.

**Fix.** As [Public7](bug-public7-two-nginx-held-streams-back.md): the example does not buffer.

**Test.** `TestTheGuidesNginxCarriesStreamsAndLongHeaders` checks that nothing is buffered. It takes no backup of that size.

**Cost.** A proxy's settings must be changed.
