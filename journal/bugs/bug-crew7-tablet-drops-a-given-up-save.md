# Crew7: After a give-up, a tablet deleted the only copy of a save

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** The members gave up the range with a tablet's save. The tablet dropped it too, and `flush()` succeeded (D64).

**Cause.** [Lead23](bug-lead23-give-up-discards-only-copy.md) had been fixed only in Go.

**Fix.** The hello lists the ranges of the tablet's keys that were given up. It sets aside each kept or spare save whose record the install changes there.

**Rejected.** The edge's rule, which keeps a write for any changed key, would also list saves that were only deleted. `flush()` would then report a loss that never was.

**Test.** `TestATabletKeepsItsSaveWhoseKeyIsGivenUp`.

**Cost.** One optional field in a hello. Under release 2.0, which sends none, the edge's rule holds.
