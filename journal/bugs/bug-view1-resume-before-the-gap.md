# View1: The feed's resume was the position that it had refused

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of queries, feeds and watches.

**How it showed.** After a state delta, a reader with a prefix got 410 at every call, with the same `resume`.

**Cause.** The gap was sought from the reader's position, and not from where the page had stopped, beyond the edits that it did not want.

**Fix.** It is sought from where the page stopped.

**Test.** `TestAReaderThatFollowsResumeGetsEveryEditInTheLog`, over all 81 histories of four wanted edits, unwanted edits and state deltas.

**Cost.** None.
