# Known10: A salvage showed half a batch

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of known issues.

**How it showed.** A batch took 4 pads from stock and put them on a wagon, and was lost from both copies of the log. A later patch took 1 more. After the salvage 5 pads were gone, none was on the wagon, and nothing was listed.

**Cause.** An origin's increments are one running sum, and the salvage entered the last that it could read.

**Fix.** Past a gap, the salvage follows each sum by the increments in the patches that it can read. If the sum grew in the gap, the key is listed.

**Test.** `TestASalvageListsACounterOnlyIfItGrewInALostBatch`. Two older stories demanded the wrong total, and now demand the listing.

**Cost.** The operator must make that key's later edits by hand.

**What else was tried or weighed.** Entering a lower sum under the same dot would differ from the original if that ever turned up.
