# Client11: A proxy's 502, or a cut answer, exited with 1

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** Scripts that wait on exit code 5 took an outage for a lasting failure.

**Cause.** The command line knew only a failed connection as being out of reach.

**Fix.** The Go client marks all of these with `ErrUnreachable`, which exits with 5.

**Test.** `TestAProxysPageExitsAsNoAnswerDoes`.

**Cost.** None.
