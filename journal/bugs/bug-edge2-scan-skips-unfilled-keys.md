# Edge2: A scan left out the records that were yet to be copied

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** After an edge's prefixes were widened, a scan answered 200 with only the old prefix's records (D9).

**Cause.** A scan was narrowed to the installed prefixes, and refused only if none was left.

**Fix.** It is narrowed to the granted ones, and gets 503 `syncing` on reaching one that is not installed.

**Test.** `TestAScanSkipsNoRecordThatIsYetToBeCopied`.

**Cost.** Such scans are refused until the copy ends.
