# Known16c: A value that was salvaged twice shows twice until it is swept

2027-01-09. Open. Left by the model that fixed [Known16b](bug-known16b-forced-salvages-across-a-cut.md).

**How it showed.** In a test. When the cut ended, a key had two equal siblings until the sweep reached it (D36).

**Cause.** Only that sweep drops a double. A read could hide it by its label, which has not been tried.

**To avoid it.** Salvage each folder at one member.

**Test.** `TestAValueThatWasSalvagedTwiceNeverShowsTwice` is expected to fail.
