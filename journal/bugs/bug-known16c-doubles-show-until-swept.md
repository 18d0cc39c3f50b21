# Known16c: A value that was salvaged twice shows twice until it is swept

2027-01-09. Fixed. Left by the model that fixed [Known16b](bug-known16b-forced-salvages-across-a-cut.md).

**How it showed.** In a test. When the cut ended, a key had two equal siblings until the sweep reached it (D36).

**Cause.** Only that sweep dropped a double.

**Fix.** Reads, scans, digests and the list of conflicts pass over the copies that the sweep will drop. A context still covers them.

**Test.** `TestAValueThatWasSalvagedTwiceNeverShowsTwice`.

**Cost.** A read of a key with siblings looks at their labels. A member on release 2.0 shows both until the sweep.
