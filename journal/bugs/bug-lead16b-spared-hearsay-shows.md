# Lead16b: After a set-aside, a replaced value shows beside a later one

2027-01-09. Open. Found by the model that fixed [Lead16](bug-lead16-hearsay-of-an-unseen-version.md), as a case that its fix leaves.

**How it showed.** In a test. At one edge, a crew replaced its value of a field twice, and another crew replaced its own in between. When the first of those writes was set aside, the value that it had replaced showed beside the crew's latest (B5).

**Cause.** A write spares the hearsay of every version that it has not seen, and hearsay has all of a stream's earlier names. That sparing is Lead16's fix, which trades a lost value for an extra one.

**To avoid it.** After `--set-aside`, read each key that was set aside, and resolve any conflict.

**Test.** `TestAWriteReplacesItsCrewsValueWhoseSuccessorIsSetAsideBesideAnotherCrews` is expected to fail.
