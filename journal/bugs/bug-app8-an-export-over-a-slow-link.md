# App8: An export over a slow link never finished

2027-01-09. Fixed. Found by an independent tester, a model, while testing the clients and connectors in the round of fixes after release 2.0.

**How it showed.** At 512 kbit/s, a page of 2.4 MB was given up after 30 seconds, every time.

**Cause.** The Go client's timeout covered a whole answer, except for a page of values.

**Fix.** It covers each pause in any answer, by the reader that watches use. JavaScript's does likewise, and Python's already did.

**Test.** `TestAnAnswerMayOutlastTheTimeoutWhileItKeepsComing`.

**Cost.** An answer that keeps trickling is bounded only by the caller.
